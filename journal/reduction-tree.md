# One reduction tree for every placement and count

## Problem

A restarted job must end with the same bits, possibly on other nodes. Hierarchical reductions normally sum each node
first, so the rounding depends on the placement; and libraries switch algorithms with the count, so it depends on that too.

## Options

1. **Recursive doubling over ranks.** Independent of placement, but every rank sends between nodes in 9 of 12 rounds at
   4,096 ranks on 512 nodes. Between 512 machines a sum took 12 ms by recursive doubling of one process per node, and
   10.3 ms with radix 8.
2. **Exact accumulators for every sum.** 568 bytes per double, and no answer for products or user-defined operations.
   It is offered as `MPIX_Allreduce_exact_sum`.
3. **Gather all values and sum in order.** O(ranks) bytes per element at the root.
4. **A fixed binary tree, evaluated by any grouping.** A group of ranks is represented by the values of the largest
   subtrees that it holds whole. Merging groups evaluates only nodes of that tree, so the radix and the placement are free.

Option 4 is used. Its cost is message length where a node holds several subtrees: 1 for an aligned block of 8 ranks, 4
for a 2 x 2 x 2 Cartesian tile in row-major order. Predefined operations on integers ignore the tree and always carry one.

## Long vectors

Rabenseifner's algorithm handles a rank count that is no power of two by first folding pairs of ranks together, which
changes the association. A ring changes it per slice. Slicing the vector at each level of the same groups keeps it.

With one slice per rank, the lone node of a 513-node job would send 513 messages. So a group has at most 64 slices;
above that, a level merges slices of 1/64 of the vector without dividing them further. Choosing a slice's owner by its
index modulo 8 at every level would put all slices on the same few nodes, so each goes to the least loaded node that
already holds it.

A pipelined binary tree up and down was the simpler alternative. It moves 4 n bytes through an inner node instead of 2 n.
