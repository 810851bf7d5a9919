# Digit sizes against flights and bytes

A digit of `w` bits costs `2^w - 1` dealer bits. Each further digit costs two online bits, and roughly doubles the
products of the polynomial that combines the digits in one flight. The search minimises dealer bits plus a weight times
online bits.

| Weight | Online MB per ResNet-18 scan | Dealer MB |
|---|---|---|
| 4 | 18.97 | 72.7 |
| **6** (8 gives the same digits) | **18.76** | **73.8** |
| 12 | 18.24 | 78.4 |

The dealer sends about four times the online bytes, so at weight 4 one percent of either costs the same. Online bytes
limit a pair on the reference link, so the weight should be higher. From 4 to 6, 1.1% of online bytes cost 1.4% of
dealer bytes; from 6 to 12, 2.8% cost 6.3%. Dealer bytes limit throughput on slow networks, so the weight stops at 6.

## More flights

The guess was that small digits and more flights would save many dealer bytes. For the 16 requantize layers after the
stem (`compare_gates`):

| Form | Flights | Online MB | Dealer MB |
|---|---|---|---|
| **One polynomial** | **48** | **7.32** | **47.8** |
| AND tree on 4-bit digits | 64 | 7.69 | 46.6 |
| AND tree on 3-bit digits | 74 | 8.66 | 43.2 |
| AND tree on 2-bit digits | 80 | 10.70 | 41.4 |
| AND tree on 1-bit digits | 96 | 17.60 | 42.9 |
| Output in a narrow ring, then extend | 64 | 7.51 | 33.5 |

They save at most 13%, because the tables are the smaller part: about 150 of 254 dealer bits are words in the output
ring. An extra flight is better spent on those. A narrow output and the one-bit extend gate save 14 MB, a fifth of the
scan's dealer bytes, for 16 flights (240 ms). That would miss the latency target, so it stays in the benchmark. It is
the form to adopt where the dealer's link is the limit and latency has slack, starting with the four 56x56 layers, which
hold half of the elements.
