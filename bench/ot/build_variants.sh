#!/bin/bash
# Builds ot_benchmark as variants/H_G_L_S for each prefetch variant: taps in the hash, taps in the gathers, locality, rows.
cd "$1" && mkdir -p variants
link=$(ninja -t commands ot_benchmark | tail -1)
compile=$(ninja -t commands ot_benchmark | grep 'ot/kernels.cc$')
for name in 10_0_3_16 0_0_3_16 4_0_3_16 7_0_3_16 0_10_3_16 6_4_3_16 10_0_0_16 10_0_2_16 10_0_3_32 6_0_3_32 10_0_3_8; do
  IFS=_ read -r hash gather locality rows <<<"$name"
  flags="-DHASH_TAP_COUNT=$hash -DGATHER_TAP_COUNT=$gather -DLOCALITY=$locality -DSTEP_ROW_COUNT=$rows"
  (eval "$(sed -E "s# -MD -MT \S+ -MF \S+##; s# -o \S+# $flags -o variants/$name.o#" <<<"$compile")" &&
    eval "$(sed -E "s# -o bin/ot_benchmark# variants/$name.o -o variants/$name#" <<<"$link")"; rm variants/$name.o) &
done
wait
