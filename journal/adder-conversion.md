# The conventional conversion, as a baseline

Most two-party frameworks compute ReLU by adding the shares in a Boolean parallel-prefix adder on two-input AND triples.
`model compile --conversion adder` selects that protocol, so that the table gates can be compared with it on one
cluster. The choice is in the public manifest: both servers and the dealer derive their plan from it, and a
configuration file could differ between them.

The baseline is meant to be fair. It uses Sklansky's tree, drops the gates that only feed shifted-out bits, shares the
bit-sliced interpreter, pools in the narrow ring, and converts output bit `i` in a ring that is `i` bits narrower. It
does not share one opening between AND gates with a common operand, and it receives the convolution's `C` explicitly.

| ResNet-18, per scan | Flights | Online MB | Dealer MB | Gates' server ms | Gates' dealer ms |
|---|---|---|---|---|---|
| **Tables** | 81 | 18.76 | 73.8 | 22 | 19 |
| Adder | 232 | 93.25 | 120.2 | 72 | 34 |

On an idle local pair at 30 ms and 1 Gbit/s, three scans with the adder took 5.04, 4.73 and 4.65 s, with logits equal to
the reference. Its flights alone take 3.5 s, so no schedule reaches 3 s.

The guess was that the adder would at least need fewer dealer bytes, at one bit per AND gate. It needs more: converting
11 output bits one by one costs more than the table gate's five words.
