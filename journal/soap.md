# SOAP

**Decision:** `kind = "soap"` keeps both of Adam's moments in the eigenvectors, finds those by power iteration and Householder's QR in float32, and takes each step twice.

| one step of GCNII 32 x 256, with its guards | one thread | three |
|---|---|---|
| Adam | 48, 53 ms | 15, 22 ms |
| Muon | 290, 522 ms | 99, 253 ms |
| SOAP | 578, 688 ms | 320, 370 ms |
| SOAP, `precondition_frequency = 10` | 253, 284 ms | 101, 182 ms |

That is `crates/model/examples/soap_step.rs`, twice, on a busy host with AVX-512. A node steps on one thread, as its budget has one buffer. The reference gives each thread a parameter.

| question | chosen | why |
|---|---|---|
| Where is the first moment kept? | in the eigenvectors | A step needs 6 products a matrix, and not 8. A refresh needs 2 more. The test's plain version keeps it as the paper does. |
| Is the second moment turned with the basis? | yes, by the squared cosines | The paper leaves it. A trial in torch blew up without it. |
| Which QR? | Householder's, on panels of 32 columns | The matrix has a condition of up to 10⁶. Cholesky's squares that and needs float64, and Gram-Schmidt twice is at its limit there. Neither was built. |
| What are the first eigenvectors? | four rounds from the identity, with the first gradient | It needs no eigensolver, and the first step is not lost. |
| What guards the step? | a copy is stepped first, and all bits are compared | It doubles the time, as with Muon. The products' checksums would not cover the QR, the transposes or a processor's slips. |
| Where are covariances and bases saved? | as one flat tensor a matrix, `moment.3.<name>` | Digests, shards and excerpts then need nothing new. |
| What is the longest side with a basis? | 1,024 by default | A refresh is cubic in it, and each replica repeats it. |

**Against float64.** After 15 steps all weights agree within 1e-5 if gradients have full rank on the sides that are turned. With wide matrices and few classes they do not, and close eigenvalues
magnify rounding: a layer's move is then off by 0.2% to 1.6%, and that of the same plain code in torch's float32 by 0.2% to 1.7%. The first test asked for 1e-5 there too, and failed.
A `shampoo_beta` that is 5% off fails every case, so the tests still tell. This does not touch the promise that all plans agree, which holds bit for bit.
