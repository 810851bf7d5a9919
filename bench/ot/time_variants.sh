#!/bin/bash
# Prints ns per OT for 1 thread, 2x14 and 6x4 with ferret_b9, and 2x14 with ferret_b10.
time_binary() { "$1" --benchmark_filter="$2" 2>&1 | grep -oE '(time_per_ot|ferret_b[0-9]+)=[0-9.]*' | cut -d= -f2 | cut -c1-5 | tr '\n' ' '; }
echo "order: b9 1x1, b10 2x14, b9 2x14, b9 6x4"
for binary in build/release/variants/*; do
  echo "$(basename "$binary") $(time_binary "$binary" 'extension/(3/1/1|[23]/2/14|3/6/4)/')"
done
for count in 1 2 4; do
  echo "start with $count tables, b10 b11 b12 b9, 4 and 14 threads: $(TABLE_COUNT=$count time_binary build/release/bin/ot_benchmark measure_start)"
done
