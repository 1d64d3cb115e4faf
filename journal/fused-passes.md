# Entry-wise work runs in registers, in a small interpreter

**Decision.** A run of entry-wise instructions in a pass is one *chain*. An interpreter with one accumulator takes a row through all of it
(`kernels/src/fused.rs`), and adds up the words that it loads and stores while they are in registers. No code is generated, and products have no epilogue.

Microseconds for one strip of 16,384 entries in cache, through `Combine`, `Positive`, `Gate`, `Multiply` by a row's scalar and `Peak`. Each is the best of 30 turns
on one core of a shared Xeon with AVX-512, as all figures here are from a shared host.

| | 256 columns | 64 columns |
|---|---|---|
| each operation twice, and then checksums (as it was) | 18.9 | 20.9 |
| **the interpreter, with checksums** | **3.7** | **9.2** |
| one loop written by hand, with checksums: what generated code could reach | 3.9 | 4.5 |
| the same with no checksums | 3.8 | 4.2 |

## The problem

A GCNII layer had 16 wide operations beside its three products. Each wrote a strip, was computed twice so that its checksum would not bless a flip, and was read
again after its last use. Every matrix was also read at the start of each strip, even one that was only to be written. On a tenth of the stand-in, 8 x 256 on four
partitions, that was 15% of all samples of `perf` in float32, start-up included, and 23% in int8.

## Options

| option | for | against |
|---|---|---|
| **An interpreter with one accumulator** | One source for all processors. An operation is looked up once for up to 256 entries. | A value with two uses goes through its strip. Narrow rows, and the 64 entries that AVX2 holds, pay more for each look-up. |
| Generated code (not built) | At most the table's third row: nothing at 256 columns, and half of a chain in cache at 64. | Cranelift's vectors have 128 bits. LLVM would take tens of megabytes of each node's cap. An assembler needs a back end for each set of instructions, and still the interpreter elsewhere. |
| A few fixed epilogues (not built) | No look-ups. | Dropout, norms and 8-bit rows each multiply the kinds, and a traced model matches none. |
| The chain at the end of the product (not built) | Saves one trip of a strip through the second-level cache. | That is part of the 3.7 µs above, beside about 85 µs for the product. Its sums fill the registers, and it finishes a row 64 columns at a time, so peaks would need state. |

## What was built

- `node/src/fusing.rs` cuts a pass into chains and single instructions, apart for owned rows and for mirrors, and drops the writes to scratch that nothing reads. The program keeps its instructions and its matrices.
- Scalars of the dataset, such as a degree's square root, move to the start of their pass, so that they cut no chain. Each takes one more strip of a single column.
- A chain also holds a norm's sums over a row, squares and spreads. `Quantize` and `Rescale` need a whole row's peak first, so they stay apart, and take their own checksums in registers.
- A matrix is first read by whatever first uses it. One that is only written is read only if it has a seal that is still to be checked.
- A result that its pass does not read goes past the caches, if its matrix has 8 MB or more.

Samples of row-wise work and checksums, in single runs of three epochs on the tenth. All have the weights' hash of the build before.

| model | before | after |
|---|---|---|
| GCNII 8 x 256 | 5,290 | 2,610 |
| the same in int8 | 5,940 | 2,820 |
| GCNII 4 x 100 | 1,270 | 810 |
| GCNII 4 x 64 | 780 | 500 |
| GCNII 4 x 20 in int8 | 870 | 660 |
| GCN 2 x 512 | 2,620 | 1,440 |
| SAGE 4 x 128 with dropout | 1,910 | 1,170 |
| SAGE 4 x 128 with `LayerNorm`, traced, five epochs | 4,430 | 2,770 |
| GCNII 16 x 64 with dropout on Cora, 40 epochs, the mean of two runs | 2,150 | 1,150 |

The host's speed moved by a fifth between runs, so each later change was judged by the chains' samples over those of the forward product, in float32 at 8 x 256:

| | chains / product |
|---|---|
| as first written | 0.32 |
| with dropout's draws kept in their own branch (see below) | 0.25 |
| the same without non-temporal stores | 0.28 |
| **with them, and matrices asked for 8 KB ahead** | **0.22** |
| with scratch also asked for, and all into the first-level cache | 0.23 |

**The floor.** A float32 layer reads three matrices from memory in its passes, and writes two. A core hardly overlaps that with arithmetic
([strips](strips.md)). At an assumed 10 GB/s it makes about 90 ms a layer on the tenth. Chains and checksums took 160 to 220, with the first and last layers' share.

## The guards

A load's checksum is compared with that of the store that made the value, or goes toward the block's seal. So a flip is caught if it changed a word that was used.
What a product reads is still checked after its last use. The chains' own constants are made again after the pass, and compared. Checksums add 1% to the hand-written
loop at 256 columns, and 8% at 64. The tests of flips are as they were, and one more flips each word of each kind of buffer that a chain has.

**What was given up.** Computing twice also caught a processor's slip within those operations, which were a small part of the arithmetic. They now stand as products always
have: the known bits every 10 ms, or `recompute_every`, must find it ([B14](bugs/flipped-bit-in-hand.md)). That was [undone](bugs/slips-in-entry-wise-work.md).

## Wrong guesses

**That an operation which a chain does not have costs it nothing.** The compiler moved the first step of dropout's draws out of the loop over operations, and so made and stored
sixteen registers of them for every row of every chain. That was 29% of the interpreter's samples in int8. The column is now hidden from it.

**That a look-up costs a few cycles.** At 64 columns each takes over ten, so such rows are twice as slow as a loop by hand. Holding several narrow rows at once should mend that, and is untried.
