# A flipped bit in a seed, a key, a plan or the code gave wrong results

**Found by.** A review of the documents' stated limits (by a model).

**Symptom.** A flip in a pooled bundle's seed changed one result. One in a mask's seed, the session's output key, a plan or the machine code could change all later ones, without an error.

**Cause.** [The earlier checks](flipped-share-bit.md) covered only arrays of secrets.

**Fix.**

| Data | Check |
|---|---|
| The seeds of bundles and masks at servers and dealers, and the output key | Stored twice, and compared at each read |
| The round keys of a PRG | Their sum before an output share or a dealer's last chunk, and at the destruction |
| A plan: stages, closures, gates' instructions and slots, gathers, bundle layout | Its sum after each batch, and before a dealer's last chunk |
| The triple generator's layout, steps and transform tables | Their sum at the end of each bundle's triples |
| The executable's code, in every node and gateway | Its sum each second |

A difference aborts the process, since a plan or the code lasts as long as it does. Before that, a node asks the kernel to drop its code from the page cache.

The missing test of a waiting output share found one more gap: the engine compared the sum, and then posted the shares to the event loop, where the receiver computed a new sum. The comparison now runs in that task.

**Rejected.** Recording every allocation of the planner would cover all of a plan, but needs a global `operator new`, and would include reference counts and shared caches, which change. Checking a gate's instructions at each tile
repeats the sum hundreds of times per scan. Checking the code after each batch would double a small model's arithmetic.

**Left.** A flip within a task stays open: repeating each task would find most, and was rejected for its cost. No program can exclude every flip. Take the last instruction that checks a value which the result depends on: the value is used after it, and can flip in between. The changed share is a valid
share of another result, so no later party can tell. Repeating each task or authenticating the shares moves that last instruction, at twice the cost, and keeps it. Also unchecked are smaller things that wait: the vectors that the closures of linear steps own,
pointers, the executable's constants, libraries, and up to 1 s of results after a flip in the code. Canaries find such a fault if it lasts.

**Cost.** A breakpoint or uprobe in a running node now aborts it.

**Test.** `src/protocol/plan_checksum_test.cc`, `AFlippedBitInAPlanAbortsItsServerBeforeAResult`, `AFlippedBitInAWaitingOutputShareGivesNoWrongResult` and `test_a_node_stops_after_a_bit_flip_in_its_machine_code`.
The mutants `unchecked_output`, `unchecked_draft` and `one_mask_for_both_wide_factors` cover protections that had no test.
