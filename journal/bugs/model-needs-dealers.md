# The compiler did not say that a model needs dealers

**Found by.** An independent tester of the servers (a model).

**How it showed.** A small graph compiled at the tolerance 5e-5, and no pair without dealers accepted it.

**Cause.** The widest rings hold only short sums in a pair's own triples, and the compiler never planned its final program.

**Fix.** It plans a program with wide rings for a pair, and names the cause and the remedy. It does not refuse, since a cluster with dealers serves that model.

**Test.** `test_compiler_names_a_need_for_dealers`.
