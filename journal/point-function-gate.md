# A gate on distributed point functions

A key for a distributed point function compares a public value with a secret of any width without interaction. That
removes the second flight, so a layer takes three flights with its convolution instead of four.

`bench/gates/point_function_gate.cc` keeps the first and the last flight of the requantize gate. One key covers the low
field, and one, evaluated at three points, the bits above. Leaves hold 128 results, so a key for `n` bits has
`129 * (n - 7) + 128` bits. For the 16 requantize layers after ResNet-18's stem:

| | Flights | Online MB | Dealer MB | Server ms | Dealer ms |
|---|---|---|---|---|---|
| **Tables** | 48 | 7.32 | 47.8 | 10 | 10 |
| Point functions | 32 | 5.41 | 694 | 370 | 458 |

It saves 240 ms and a tenth of the scan's online bytes. The expected price was ten times the dealer bytes, and it is
14.5 times, because both parties need the correction words, while only one needs a table's corrections. At 6 scans/s
that is 33 Gbit/s from the dealers for one pair.

The CPU figures are an upper bound: the code uses OpenSSL's AES and scalar loops. About 30 AES blocks per element at
30 GB/s would still take 24 ms per server. For a 7x7x512 layer alone, one flight (1% of the latency) would cost about
11 MB (15% of the dealer bytes), so no layer uses it.
