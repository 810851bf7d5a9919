# A fused function lost what it does beyond 512

**Found by.** An independent tester of the compiler (a model).

**How it showed.** `Clip(Softplus(x), 1000, 9000)` compiled to the constant 1000, and `Clip(Softplus(x), 0, 5000)` lost its maximum.

**Cause.** Element-wise nodes are fused into one function, which was probed within ±512 and assumed to be linear beyond.

**Fix.** Each step records where its operand crosses its kinks or its transition. The function must stay on its asymptotes at those inputs and at every power of two up to 2^96. Otherwise its nodes are imported singly.

**Rejected option.** Wider probes alone miss a narrow peak, such as the difference of two Sigmoids at 3,000 and 3,010.

**Cost.** Such a Clip takes its own 3 flights.

**Test.** `test_fused_function_keeps_its_behaviour_for_large_inputs`.
