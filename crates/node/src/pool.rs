//! The node's matrices. All are allocated when it starts, and none after.

use std::io;
use std::mem::take;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::thread;

use anyhow::Result;
use stratum_base::lock;
use stratum_kernels::Pages;
use stratum_kernels::checksum::Seal;
use stratum_plan::{Layout, STACK_BYTES, Shape};

use crate::part::Part;
use crate::seals::{Blocks, Verifier};

/// How much of a matrix a thread makes resident at a time: four huge pages.
const TOUCHED_WORDS: usize = 2 << 20;

type Free = Arc<Mutex<Vec<FreeMatrix>>>;

/// A matrix that is not in use. It keeps its seals only if they are still to be checked.
struct FreeMatrix {
    shape: Shape,
    rows: Pages<f32>,
    seals: Option<Vec<Seal>>,
}

/// Which of a matrix's rows are used. If the last owned tile is short, a gap lies before the mirrors.
#[derive(Clone, Copy)]
struct Extent {
    tile_rows: usize,
    owned_rows: usize,
    first_mirror_row: usize,
    used_rows: usize,
}

/// The matrices that are not in use.
pub(crate) struct Pool {
    free: Free,
    extent: Extent,
}

/// A row for every local vertex, or for every owned one. It goes back to its pool when dropped, however a generation ends.
pub(crate) struct Matrix {
    pub width: usize,
    pub rows: Pages<f32>,
    /// By block.
    pub seals: Vec<Seal>,
    /// Whether an exchange has read it since its seals were last checked.
    pub unchecked: bool,
    has_mirrors: bool,
    extent: Extent,
    home: Free,
}

impl Pool {
    /// So many `threads` make it resident, so that a lack of memory shows at once. The budget has their stacks as long
    /// as there are no workers.
    pub fn new(layout: &Layout, part: &Part, threads: usize) -> io::Result<Self> {
        let shapes = layout.matrices.iter().flat_map(|(&shape, &count)| std::iter::repeat_n(shape, count));
        let spares =
            shapes.map(|shape| Ok(FreeMatrix { shape, rows: Pages::new(layout.words(shape))?, seals: None }));
        let mut spares = spares.collect::<io::Result<Vec<_>>>()?;
        let stretches = Mutex::new(spares.iter_mut().flat_map(|spare| spare.rows.chunks_mut(TOUCHED_WORDS)));
        let touch = || std::iter::from_fn(|| lock(&stretches).next()).for_each(Pages::touch);
        thread::scope(|scope| {
            let start = |_| thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, touch);
            let others = (1..threads).map(start).collect::<io::Result<Vec<_>>>();
            touch();
            others.map(|all| all.into_iter().for_each(|it| it.join().expect("a panic ends the process")))
        })?;
        let extent = Extent {
            tile_rows: part.tile_rows,
            owned_rows: part.owned_rows(),
            first_mirror_row: part.first_mirror_row(),
            used_rows: part.used_rows(),
        };
        Ok(Self { free: Arc::new(Mutex::new(spares)), extent })
    }

    /// A matrix with stale contents, if one is free. Whoever writes over them first checks any seals.
    pub fn take(&self, shape: Shape) -> Option<Matrix> {
        self.take_last(|spare| spare.shape == shape)
    }

    /// A matrix of each shape, or none at all. One that was taken and put back would have lost its seals.
    ///
    /// Seals that are still to be checked are best left to one who `fetches` what it writes over anyway, as an exchange
    /// does. A pass can write past the caches if there are none.
    pub fn take_all(&self, shapes: &[Shape], fetches: bool) -> Option<Vec<Matrix>> {
        let wanted = |shape| shapes.iter().filter(|&&other| other == shape).count();
        let free = |shape| lock(&self.free).iter().filter(|spare| spare.shape == shape).count();
        let suffice = shapes.iter().all(|&shape| free(shape) >= wanted(shape));
        let best = |shape| self.take_last(|spare| spare.shape == shape && spare.seals.is_some() == fetches);
        shapes.iter().map(|&shape| suffice.then(|| best(shape).or_else(|| self.take(shape)))?).collect()
    }

    /// All free matrices, for what is no matrix. Their seals must have been checked.
    pub fn take_free(&self) -> Vec<Matrix> {
        std::iter::from_fn(|| self.take_last(|_| true)).collect()
    }

    /// The free matrices whose seals are still to be checked. Each comes back without them.
    pub fn unchecked(&self) -> impl Iterator<Item = Matrix> {
        std::iter::from_fn(|| self.take_last(|spare| spare.seals.is_some()))
    }

    fn take_last(&self, suits: impl Fn(&FreeMatrix) -> bool) -> Option<Matrix> {
        let mut free = lock(&self.free);
        let position = free.iter().rposition(suits)?;
        let FreeMatrix { shape: Shape { width, has_mirrors }, rows, seals } = free.remove(position);
        let used_rows = if has_mirrors { self.extent.used_rows } else { self.extent.first_mirror_row };
        let extent = Extent { used_rows, ..self.extent };
        let seals = seals.unwrap_or_else(|| vec![0; extent.used_rows.div_ceil(extent.tile_rows)]);
        Some(Matrix { width, rows, seals, unchecked: false, has_mirrors, extent, home: self.free.clone() })
    }
}

impl Matrix {
    /// How many words there are up to the last mirror.
    pub fn used_words(&self) -> usize {
        self.extent.used_rows * self.width
    }

    /// Cuts the used words into pieces of at most `words`.
    pub fn pieces(&self, words: usize) -> impl ExactSizeIterator<Item = Range<usize>> + use<> {
        let used = self.used_words();
        (0..used).step_by(words).map(move |start| start..used.min(start + words))
    }

    /// The owned tiles, and the mirrors.
    pub fn sides(&mut self) -> [Blocks<'_>; 2] {
        let Extent { tile_rows, owned_rows, first_mirror_row, used_rows } = self.extent;
        let (width, block_words) = (self.width, tile_rows * self.width);
        let (owned, mirrors) = self.rows[..used_rows * width].split_at_mut(first_mirror_row * width);
        let seals = self.seals.split_at_mut(first_mirror_row / tile_rows);
        [(&mut owned[..owned_rows * width], seals.0), (mirrors, seals.1)].map(|(rows, seals)| Blocks {
            rows,
            seals,
            block_words,
        })
    }

    /// Checks the blocks whose last word is among `words`.
    pub fn verify(&self, words: Range<usize>) -> Result<()> {
        let Extent { tile_rows, owned_rows, first_mirror_row, used_rows } = self.extent;
        for block in words.start / (tile_rows * self.width)..words.end.div_ceil(tile_rows * self.width) {
            let first = block * tile_rows;
            let end = (first + tile_rows).min(if first < first_mirror_row { owned_rows } else { used_rows });
            if words.contains(&(end * self.width - 1)) {
                Verifier::new(self.seals[block])
                    .read(&self.rows[first * self.width..end * self.width])
                    .finish()?;
            }
        }
        Ok(())
    }
}

impl Drop for Matrix {
    fn drop(&mut self) {
        let (rows, seals) = (take(&mut self.rows), self.unchecked.then(|| take(&mut self.seals)));
        lock(&self.home).push(FreeMatrix {
            shape: Shape { width: self.width, has_mirrors: self.has_mirrors },
            rows,
            seals,
        });
    }
}

#[test]
fn asking_for_more_than_there_is_loses_no_seals() -> io::Result<()> {
    let spare = FreeMatrix { shape: Shape::whole(1), rows: Pages::new(1)?, seals: Some(vec![7]) };
    let extent = Extent { tile_rows: 1, owned_rows: 1, first_mirror_row: 1, used_rows: 1 };
    let pool = Pool { free: Arc::new(Mutex::new(vec![spare])), extent };
    assert!(
        pool.take_all(&[1, 1].map(Shape::whole), false).is_none()
            && pool.take_all(&[1, 2].map(Shape::whole), false).is_none()
    );
    assert_eq!(pool.take_all(&[Shape::whole(1)], false).expect("there is one")[0].seals, [7]);
    Ok(())
}

#[test]
fn every_used_word_is_checked_once_however_a_matrix_is_cut() -> io::Result<()> {
    let spare = FreeMatrix { shape: Shape::whole(3), rows: Pages::new(3 * 16)?, seals: None };
    let extent = Extent { tile_rows: 4, owned_rows: 5, first_mirror_row: 8, used_rows: 14 };
    let pool = Pool { free: Arc::new(Mutex::new(vec![spare])), extent };
    let mut matrix = pool.take(Shape::whole(3)).expect("there is one");
    matrix.sides().iter_mut().for_each(|side| side.fill_and_seal(3, |_, _| ()));
    let used = matrix.used_words();
    for (word, step) in (0..used).flat_map(|word| [1, 5, 12, used].map(|step| (word, step))) {
        matrix.rows[word] = 1.0;
        let alarms = matrix.pieces(step).filter(|words| matrix.verify(words.clone()).is_err()).count();
        assert_eq!(alarms, usize::from(!(5..8).contains(&(word / 3))), "{word} {step}");
        matrix.rows[word] = 0.0;
    }
    Ok(())
}
