# Views and body parts in further attributes were ignored

**Found by.** An independent tester of the clients (a model).

**How it showed.** A decubitus or oblique protocol was scored if Patient Orientation was `L\F`. So were Body Part Examined
`CHESTLAT`, and the code of a knee with a German meaning.

**Cause.** The orientation counted as a certain view and hid the protocol. The body part was never searched for a view. The
table of codes had only those that include the chest.

**Fix.** If no attribute of the image names a view, the protocol and the body part do, unless the orientation contradicts
them. The common body parts have their codes, from pydicom's copy of PS3.16.

**Rejected options and cost.** A body part such as `CHESTPA` may name the whole examination, so it does not override View
Position.

**Test.** `test_default_is_a_frontal_chest_radiograph`.
