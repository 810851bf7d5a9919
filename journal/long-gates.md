# Long gates

[Chained gates](carry-networks.md) have replaced this gate, which commit `ab4c1b80` has.

ResNet-18 has latency to spare under the 3 s target, and its rate depends on its bytes. The design study found a Requantize of six flights
with 178 bits instead of 198, without the out-of-range bit. Figures are counts, for both directions.

## The gate

The study's third level joined only the upper middle digits, and selected by `is_in_range`, so the out-of-range bit would have needed its
limit test as before. Here the third level joins **the low carry** to the middle digits. The result is `is_inside` itself, which is also a valid
selector, so the bit costs 2 bits for one limit and nothing for two.

| 28 to 28 bits, shift 12, 10 activation bits, a guard bit | Flights | Bits | OTs | Stored bits |
|---|---|---|---|---|
| Without the out-of-range bit | 4 | 227 | 51 | 732 |
| With it | 4 | 253 | 54 | 804 |
| With it, long | 6 | 218 | 55 | 544 |

The planner searches the middle digits, and groups of 1 to 4 of them in the second level. Five flights would need the early side's word before its
carry is converted, or the late side's top bit before its share exists. Keeping the four words of the ordinary selection loses half of the gain (formula).

## When

| Model, without dealers | Flights | Online MB | Predicted idle latency |
|---|---|---|---|
| Chest ResNet-18 | 80 to 88 | 36.34 to 34.64 | 1.47 to 1.58 s |
| Fine-tuned ResNet-18 | 84 to 92 | 43.12 to 41.01 | 1.56 to 1.67 s |
| U-Net | 105 to 111 | 95.90 to 91.79 | 2.17 to 2.24 s |

The cost model chooses them, with two additions. The gain in a pair's rate was not measured.

- **A wrong first version** priced the extra flights like any other. A shallow model's weight of latency is about 0, so a gate of 1,024 elements
  took 30 ms longer to save 1.3 kB. The extra flights now have a weight of at least 0.1, which needs about 85,000 elements on the default link.
- A gate beside the critical path gets no credit for a flight, so it would always be long, and could become critical. It is long only if its paths stay
  within the critical one while all such gates are long.

The weight of latency still comes from the nominal flights, so it ignores the slack that long gates use.
