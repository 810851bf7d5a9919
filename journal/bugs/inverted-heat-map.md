# The heat map of a falling score was inverted

**Found by.** An independent tester of the compiler and the decoders (a model).

**How it showed.** For `1 - Sigmoid(z)`, the overlay tinted 0% of the half that caused the finding, and 96% of the other.

**Cause.** A class activation map followed the logit, whatever the arithmetic after the activation did.

**Fix.** The compiler negates the map of a score that falls with its logit.

**Rejected options and cost.** Inverting only the tint would repair compiled models too, but would leave `heat_maps` inverted
for every program that draws it. Negating the logit as well is impossible for a Softmax, and would change `logits`. So such a
map's mean is the negated logit, and the model must be compiled again.

**Test.** `test_map_rises_with_its_score`.
