//! Work that one thread does on all of a node's rows shows as progress, or at scale it would pass for a spin.
//!
//! There is one test, as progress is the whole process's.

use bytemuck::Zeroable;
use stratum_base::progress::{self, Pace};
use stratum_graph::Vertex;
use stratum_kernels::binned::Block;
use stratum_model::HeldRows;

#[test]
fn work_on_a_table_of_embeddings_is_progress() {
    let vertices = Vec::from_iter((0..4).map(|original_id| Vertex { original_id, ..Vertex::default() }));
    let (held, table) = (HeldRows::of(&vertices), [1.0; 8]);
    let works: [(&str, &dyn Fn()); 4] = [
        ("sorting its ids", &|| drop(HeldRows::of(&vertices))),
        ("its gradient", &|| _ = held.add_gradient(&mut [0.0; 8], &table, &vertices)),
        ("its norm", &|| held.add_squares(&mut Block::zeroed(), &table, &vertices)),
        ("its checksum", &|| _ = held.checksum(&table, vertices.iter())),
    ];
    for (name, work) in works {
        // The first look at a thread has no earlier one to compare with, so it sees only what was noted.
        let pace = progress::watched(|| {
            work();
            progress::look()
        });
        assert_eq!(pace, Pace::Moving, "{name}");
    }
    assert_eq!(progress::watched(progress::look), Pace::Waiting);
}
