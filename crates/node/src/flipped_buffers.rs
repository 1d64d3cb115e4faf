//! Tests that strike a thread at some moment of its work, by a signal, in buffers that may live only for that moment.
//!
//! The allocator notes the lists of floats that the thread holds, and the signal's handler flips a bit in one of them.

use std::alloc::{self, GlobalAlloc, System};
use std::cell::Cell as Local;
use std::path::Path;
use std::sync::atomic::{Ordering::SeqCst, compiler_fence};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytemuck::{Zeroable, cast_slice};
use stratum_base::{Corrupt, NodeId, Partition, lock};
use stratum_control::{FaultKind, Report};
use stratum_graph::testing::InMemoryGraph;
use stratum_graph::{Labels, Meta};
use stratum_job::Job;
use stratum_kernels::binned::Block;
use stratum_kernels::quantized::Bits::Eight;
use stratum_kernels::random::Stream;
use stratum_kernels::{binned, checksum, fused, quantized};
use stratum_model::formula::{EdgeInput, Formula};
use stratum_model::means::{self, Means};
use stratum_model::{
    Attention, Builder, Edges, HeldRows, Init, Loops, Model, Op, OpNode, Optimizer, State, Unary, Value,
    Weights, shard,
};
use stratum_plan::{Layout, Stash};

use crate::cell::{Cell, Memory};
use crate::collective::Replicas;
use crate::decoder::Decoder;
use crate::exchange::Columns;
use crate::fetch::{Fetcher, Peers};
use crate::flipped_bits::{ModelMaker, cell_on, listening};
use crate::generation::{Generation, Reporter};
use crate::handoff::{Flow, Note, StageLinks, carry_note};
use crate::mesh::Mesh;
use crate::pool::Matrix;
use crate::seals::Guarded;
use crate::steps::{Run, Steps};
use crate::sums::Sums;
use crate::timeline::Timeline;
use crate::workers::Workers;

const STRIKES: u32 = 1000;
const MOST_BUFFERS: usize = 64;

/// A bit of the register that controls floating-point arithmetic.
const ROUND_DOWN: u32 = 0x2000;

/// What a signal does to the thread that gets it.
#[derive(Clone, Copy)]
enum Strike {
    Nothing,
    /// Flips a bit of some float in the noted buffers.
    Flip(Stream),
    /// The same, of a float that has these bits.
    FlipEqual(Stream, u32),
    /// Flips a bit of some word on the stack, where many in a row are one of these.
    FlipOnStack(Stream, [u32; 2]),
    /// Flips a bit of a vector register that holds four equal integers of the size of a product's sums.
    FlipInRegister(Stream),
    /// Makes the processor round wrongly for some microseconds.
    Slip,
    Recover,
}

thread_local! {
    static IS_NOTING: Local<bool> = const { Local::new(false) };
    /// The size of what is noted, unless any will do, and its alignment. Lists of pointers share that of `f64`.
    static NOTED_BYTES: Local<Option<usize>> = const { Local::new(None) };
    static NOTED_ALIGNMENT: Local<usize> = const { Local::new(align_of::<f32>()) };
    /// Each one's address, or zero, and its words.
    static BUFFERS: [[Local<usize>; 2]; MOST_BUFFERS] = const { [const { [const { Local::new(0) }; 2] }; MOST_BUFFERS] };
    static NEXT: Local<Strike> = const { Local::new(Strike::Nothing) };
    /// An address on the stack above all of the work's.
    static STACK_TOP: Local<usize> = const { Local::new(0) };
    static TIMER: Local<libc::timer_t> = const { Local::new(std::ptr::null_mut()) };
}

struct Noting;

#[global_allocator]
static ALLOCATOR: Noting = Noting;

// SAFETY: the system's allocator does the work.
unsafe impl GlobalAlloc for Noting {
    unsafe fn alloc(&self, layout: alloc::Layout) -> *mut u8 {
        // SAFETY: as the caller vouches.
        let address = unsafe { System.alloc(layout) };
        let suits =
            layout.align() == NOTED_ALIGNMENT.get() && NOTED_BYTES.get().is_none_or(|it| it == layout.size());
        if IS_NOTING.get() && suits {
            BUFFERS.with(|all| {
                if let Some([start, words]) = all.iter().find(|[start, _]| start.get() == 0) {
                    words.set(layout.size() / 4);
                    compiler_fence(SeqCst);
                    start.set(address as usize);
                }
            });
        }
        address
    }

    unsafe fn dealloc(&self, address: *mut u8, layout: alloc::Layout) {
        if layout.align() == NOTED_ALIGNMENT.get() {
            BUFFERS.with(|all| {
                all.iter().filter(|it| it[0].get() == address as usize).for_each(|it| it[0].set(0))
            });
            compiler_fence(SeqCst);
        }
        // SAFETY: as the caller vouches.
        unsafe { System.dealloc(address, layout) }
    }
}

/// Flips a bit of the first of some `words` that `suits` with those after it, from a random one on. Returns whether
/// there was one.
fn flip_among((start, words): (usize, usize), draws: Stream, suits: impl Fn(&[u32]) -> bool) -> bool {
    let (first, bit) = (draws.bits(1) as usize, [0, 11, 22, 31][draws.bits(2) as usize % 4]);
    // SAFETY: the memory is this thread's, which waits. The write is the fault that is being made.
    let words = unsafe { std::slice::from_raw_parts_mut(start as *mut u32, words) };
    let found = (0..words.len()).map(|at| (first + at) % words.len()).find(|&at| suits(&words[at..]));
    found.map(|at| words[at] ^= 1 << bit).is_some()
}

fn flip_noted(draws: Stream, suits: impl Fn(u32) -> bool) {
    BUFFERS.with(|all| {
        let noted = || all.iter().map(|[start, words]| (start.get(), words.get())).filter(|it| it.0 != 0);
        let mut from_any = noted().chain(noted()).skip(draws.bits(0) as usize % noted().count().max(1));
        from_any.any(|buffer| flip_among(buffer, draws, |words| suits(words[0])));
    })
}

extern "C" fn on_signal(_: i32, _: *mut libc::siginfo_t, context: *mut libc::ucontext_t) {
    // SAFETY: the kernel passes the interrupted state, and restores it from there.
    let (registers, floats) = unsafe { (&(*context).uc_mcontext.gregs, &mut *(*context).uc_mcontext.fpregs) };
    match NEXT.replace(Strike::Nothing) {
        Strike::Nothing => {}
        Strike::Flip(draws) => flip_noted(draws, |word| (1e-12..1e4).contains(&f32::from_bits(word).abs())),
        Strike::FlipEqual(draws, wanted) => flip_noted(draws, |word| word == wanted),
        Strike::FlipOnStack(draws, wanted) => {
            let start = registers[libc::REG_RSP as usize] as usize;
            let is_run =
                |words: &[u32]| words.get(..48).is_some_and(|run| run.iter().all(|it| wanted.contains(it)));
            flip_among((start, STACK_TOP.get().saturating_sub(start) / 4), draws, is_run);
        }
        Strike::FlipInRegister(draws) => {
            let is_sum = |word: u32| (1 << 14..1 << 23).contains(&(word as i32).unsigned_abs());
            let mut registers = floats._xmm.iter_mut().map(|it| &mut it.element);
            if let Some(sums) = registers.find(|it| is_sum(it[0]) && **it == [it[0]; 4]) {
                sums[draws.bits(0) as usize % 4] ^= 1 << (draws.bits(1) % 32);
            }
        }
        Strike::Slip => {
            floats.mxcsr |= ROUND_DOWN;
            strike_after(Strike::Recover, Duration::from_micros(20));
        }
        Strike::Recover => floats.mxcsr &= !ROUND_DOWN,
    }
}

fn strike_after(strike: Strike, delay: Duration) {
    let time = |it: Duration| libc::timespec { tv_sec: it.as_secs() as _, tv_nsec: it.subsec_nanos().into() };
    let times = libc::itimerspec { it_value: time(delay), it_interval: time(Duration::ZERO) };
    NEXT.set(strike);
    // SAFETY: `struck` has made the timer.
    unsafe { libc::timer_settime(TIMER.get(), 0, &times, std::ptr::null_mut()) };
}

/// Does `work`, which is struck after `delay`.
#[inline(never)]
fn struck<T>(strike: Strike, delay: Duration, work: &mut dyn FnMut() -> T) -> T {
    // SAFETY: all of these are plain structures that the calls fill in or read, and the handler takes no lock.
    unsafe {
        let (mut action, mut event, mut timer): (libc::sigaction, libc::sigevent, libc::timer_t) =
            std::mem::zeroed();
        (action.sa_sigaction, action.sa_flags) =
            (on_signal as *const () as usize, libc::SA_SIGINFO | libc::SA_RESTART);
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, libc::SIGUSR1);
        event.sigev_notify_thread_id = libc::gettid();
        assert_eq!(libc::sigaction(libc::SIGUSR1, &action, std::ptr::null_mut()), 0);
        assert_eq!(libc::timer_create(libc::CLOCK_MONOTONIC, &mut event, &mut timer), 0);
        STACK_TOP.set(&raw const timer as usize);
        TIMER.set(timer);
        strike_after(strike, delay);
        let outcome = std::hint::black_box(work)();
        while !matches!(NEXT.get(), Strike::Nothing) {
            std::thread::yield_now();
        }
        libc::timer_delete(timer);
        outcome
    }
}

/// Does `work` again and again, and strikes each time. It tells whether it has the right result, or fails if it has
/// caught the fault. Returns how many were caught, and how many passed unseen.
fn count_strikes(
    name: &str,
    strike: impl Fn(Stream) -> Strike,
    mut work: impl FnMut() -> Result<u64>,
) -> [u32; 2] {
    let mut work = || {
        IS_NOTING.set(true);
        let outcome = work();
        IS_NOTING.set(false);
        outcome
    };
    let mut timed = || (Instant::now(), work().expect("nothing has struck"), Instant::now());
    let runs = [(); 5].map(|()| timed());
    let length = runs.iter().map(|&(began, _, ended)| ended - began).min().expect("there are some");
    let [mut caught, mut unseen] = [0; 2];
    for draws in (0..STRIKES).map(|number| Stream::new(number.into())) {
        let delay = length.mul_f64(f64::from(draws.bits(3)) / 2f64.powi(32)) + Duration::from_nanos(1);
        match struck(strike(draws), delay, &mut work) {
            Ok(found) => unseen += u32::from(found != runs[0].1),
            Err(_) => caught += 1,
        }
    }
    eprintln!("{name}: of {STRIKES} strikes, {caught} were caught and {unseen} passed unseen");
    [caught, unseen]
}

fn assert_all_caught(name: &str, strike: impl Fn(Stream) -> Strike, work: impl FnMut() -> Result<u64>) {
    let [caught, unseen] = count_strikes(name, strike, work);
    assert!(unseen == 0 && caught > 0, "{name}: {caught} were caught, and {unseen} passed unseen");
}

fn digest<T: bytemuck::Pod>(before: u64, values: &[T]) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(cast_slice(values), before)
}

fn generation() -> Generation {
    Generation::new(1, Reporter(Arc::new(Mutex::new(std::io::sink()))))
}

/// A lone node whose decoder's buffers are noted, if it has any.
fn noted_cell(folder: &Path, graph: InMemoryGraph, lines: &str, model: ModelMaker) -> Result<(Cell, Memory)> {
    let (cell, mut memory) = cell_on(folder, &graph, (lines, model), Stash::Keep)?;
    let links = memory.decoder.take().map(|decoder| decoder.links);
    IS_NOTING.set(true);
    memory.decoder = links.clone().map(|links| Decoder::new(links, &cell.part, 1)).transpose()?;
    IS_NOTING.set(false);
    // The job's own numbers are checked once an epoch.
    memory.decoder.iter_mut().zip(links).for_each(|(decoder, links)| decoder.links = links);
    Ok((cell, memory))
}

/// Runs the first `batch`, or else an evaluation. Returns the digest of all its sums, and of the areas under curves.
fn run(cell: &Cell, memory: &mut Memory, batch: Option<u64>) -> Result<u64> {
    let mesh = &Mesh::alone();
    let (replicas, Cell { program, setup, .. }) =
        (Replicas { mesh, workers: &cell.workers, generation: &generation() }, cell);
    cell.workers.each().for_each(|mut it| it.has_sums = false);
    cell.pool.unchecked().for_each(drop);
    memory.sums.clear_gradients();
    binned::clear(&mut memory.sums.tally);
    memory.sorter.clear();
    memory.state.tables().iter().for_each(|&table| memory.gradients[0][table].fill(0.0));
    let mut stash = Vec::new();
    for routine in
        if batch.is_some() { vec![&program.forward, &program.backward] } else { vec![&program.evaluate] }
    {
        let mut slots: Vec<Option<Matrix>> = routine.slots.iter().map(|_| None).collect();
        routine.from_stash.iter().zip(stash).for_each(|(&slot, matrix)| slots[slot] = matrix);
        let run = Run { routine, name: "", version: 0, batch, epoch: 1, prediction: None };
        Steps { cell, replicas, run }.take(&mut slots, memory, &Timeline::new(false))?;
        stash = routine.to_stash.iter().map(|&slot| slots[slot].take()).collect();
    }
    let mut all = digest(0, &memory.sorter.areas(cell.peers(replicas))?);
    all = digest(all, memory.decoder.as_ref().map_or(&memory.sums.tally, |it| &it.tally));
    all = memory.state.tables().iter().fold(all, |all, &table| digest(all, &memory.gradients[0][table]));
    Ok(setup
        .model
        .replicated_of(0..setup.model.layers())
        .fold(all, |all, (param, _)| digest(all, memory.sums.gradients(|it| it == param)[0])))
}

#[test]
fn no_bit_that_flips_in_the_decoder_changes_the_gradient_or_the_scores_unseen() -> Result<()> {
    for (types, loss) in [(1, "binary_cross_entropy"), (3, "cross_entropy")] {
        let (folder, graph) = (tempfile::tempdir()?, InMemoryGraph::awkward(0).linked(types, 2, 0));
        let lines = format!(
            "kind = 'sage'\nhidden_channels = 16\nembeddings = 'learned'\n[training]\nnegatives = 32\nloss = '{loss}'"
        );
        let (cell, mut memory) = noted_cell(folder.path(), graph, &lines, Model::for_job)?;
        assert_all_caught(loss, Strike::Flip, || run(&cell, &mut memory, Some(0)));
        assert_all_caught("ranks", Strike::Flip, || run(&cell, &mut memory, None));
    }
    Ok(())
}

/// Sums and maxima of `tanh(x_j + lin(edge_attr))`.
fn model_that_reads_edges(_: &Job, meta: &Meta) -> Result<Model> {
    let (width, mut net) = (16, Builder::default());
    net.begin_layer("encoder");
    let x = net.push(Op::Features, &[], meta.features);
    let x = net.linear(x, "", width);
    net.begin_layer("conv");
    let weight = net.parameter("weight", &[width, meta.edge_features], Init::Uniform(1.0));
    let node = |op, inputs: &[Value], width| OpNode::new(op, inputs, width, 1);
    let nodes = vec![
        node(Op::Edge(EdgeInput::Source(0)), &[], width),
        node(Op::Edge(EdgeInput::Attr), &[], meta.edge_features),
        node(Op::MatMul { weight, transposed: true }, &[Value(1)], width),
        node(Op::Combine(vec![1.0, 1.0]), &[Value(0), Value(2)], width),
        node(Op::Map(Unary::Tanh), &[Value(3)], width),
    ];
    let messages =
        |greatest| Op::Messages(Formula { edges: Edges::default(), greatest, nodes: nodes.clone() }.into());
    let (sums, maxima) = (net.push(messages(false), &[x], width), net.push(messages(true), &[x], 2 * width));
    let maxima = net.push(Op::Slice(0), &[maxima], width);
    let both = net.combine(&[(1.0, sums), (1.0, maxima)]);
    net.begin_layer("head");
    net.linear(both, "", meta.labels.outputs());
    let model = net.finish(both);
    model.check(meta.features, meta.labels.outputs()).map(|()| model)
}

#[test]
fn no_bit_that_flips_in_messages_that_read_their_edge_changes_the_gradient_unseen() -> Result<()> {
    // Each list fills a strip, so that most of the scratch is in use.
    let edges = Vec::from_iter((0..32).flat_map(|from| (0..32).map(move |to| (from, to))));
    let graph = InMemoryGraph::with_edges(32, edges, 5, Labels::Classes(3), 0).with_edge_features(3, 0);
    let folder = tempfile::tempdir()?;
    let (cell, mut memory) = noted_cell(folder.path(), graph, "", model_that_reads_edges)?;
    assert_all_caught("messages", Strike::Flip, || run(&cell, &mut memory, Some(0)));
    Ok(())
}

const HEADS: usize = 8;
const ATTENTION: Attention =
    Attention { edges: EVERY_EDGE, slope: 0.2, dropout: 0.0, derivative: false, only: None };
const EVERY_EDGE: Edges =
    Edges { reversed: false, loops: Loops::Keep, weighted: false, edge_type: None, column_scales: false };

/// Attention whose scalars are all `SCALAR`, so that every edge has the same factor.
const SCALAR: f32 = -0.3;

fn model_that_attends_evenly(_: &Job, meta: &Meta) -> Result<Model> {
    let mut net = Builder::default();
    net.begin_layer("encoder");
    let x = net.push(Op::Features, &[], meta.features);
    let x = net.linear(x, "", 16 * HEADS);
    net.begin_layer("conv");
    let [source, target] = [HEADS, 2 * HEADS].map(|width| net.push(Op::Constant(SCALAR), &[], width));
    let sums = net.apply(Op::Attend(ATTENTION), &[x, source, target]);
    net.begin_layer("head");
    net.linear(sums, "", meta.labels.outputs());
    let model = net.finish(sums);
    model.check(meta.features, meta.labels.outputs()).map(|()| model)
}

#[test]
fn no_bit_that_flips_in_attentions_factors_changes_the_gradient_unseen() -> Result<()> {
    let edges = Vec::from_iter((0..64).flat_map(|from| (0..64).map(move |to| (from, to))));
    let (folder, graph) =
        (tempfile::tempdir()?, InMemoryGraph::with_edges(64, edges, 5, Labels::Classes(3), 0));
    let (cell, mut memory) = noted_cell(folder.path(), graph, "", model_that_attends_evenly)?;
    assert_all_caught("attention", Strike::Flip, || run(&cell, &mut memory, Some(0)));
    let mut factor = [0.0];
    ATTENTION.weigh(&mut factor, &[0], &[SCALAR], &[SCALAR; 2]);
    let strike = |draws| Strike::FlipEqual(draws, factor[0].to_bits());
    assert_all_caught("its factors", strike, || run(&cell, &mut memory, Some(0)));
    Ok(())
}

#[test]
fn no_bit_that_flips_in_a_tiles_share_of_a_mean_changes_it_unseen() {
    let rows = Vec::from_iter((0..256 * 64).map(|at| 1.0 + (at % 7) as f32));
    NOTED_ALIGNMENT.set(align_of::<f64>());
    assert_all_caught("a share of a mean", Strike::Flip, || {
        let mut sums = [Block::zeroed(); 64];
        means::add_tile(&mut sums, &rows).map(|()| digest(0, &sums))
    });
}

#[test]
fn no_bit_that_flips_while_a_mean_is_finished_changes_it_unseen() -> Result<()> {
    let (folder, width) = (tempfile::tempdir()?, 256);
    let (cell, _) = noted_cell(folder.path(), InMemoryGraph::awkward(0), "kind = 'gcn'", Model::for_job)?;
    let mut sums =
        Sums::new(&cell.setup.model, 0..0, &Layout { tally_blocks: width, ..cell.layout.clone() })?;
    let mesh = &Mesh::alone();
    let (known, row) = (Guarded::new(Means::new()), vec![0.7; width]);
    assert_all_caught("a mean", Strike::Flip, || {
        let replicas = Replicas { mesh, workers: &cell.workers, generation: &generation() };
        binned::clear(&mut sums.tally);
        means::add_tile(&mut sums.tally[..width], &row)?;
        let all = sums.finish_mean(replicas, &known, (Value(0), width), 3)?;
        // As a pass does, it checks them after their use.
        let found = digest(0, &all.read()?[&Value(0)]);
        all.read().map(|_| found)
    });
    Ok(())
}

#[test]
fn no_bit_that_flips_while_a_norm_is_made_changes_it_unseen() -> Result<()> {
    let job = Job::parse("dataset = 'd'\nrun = 'r'\n[model]\nnum_layers = 30\nhidden_channels = 32", "job")?;
    let model = Model::new(&job.model, 3, 2)?;
    let (gradient, layers) = (Weights::random(&model, 1), model.layers());
    NOTED_ALIGNMENT.set(align_of::<f64>());
    NOTED_BYTES.set(Some(size_of::<f64>() * layers));
    assert_all_caught("a norm", Strike::Flip, || {
        let squares = Note::made_twice("it", || Ok(gradient.squares_by_layer(&model, 0..layers, &[])))?;
        let mut found = 0;
        carry_note(&squares, |frame| {
            found = digest(0, frame);
            Ok(())
        })?;
        Ok(found)
    });
    Ok(())
}

#[test]
fn no_bit_that_flips_in_a_tiles_labels_changes_the_loss_or_the_scores_unseen() -> Result<()> {
    let mut graph = InMemoryGraph::awkward(0);
    (graph.labels, graph.y) = (Labels::Regression(13), graph.x.clone());
    let folder = tempfile::tempdir()?;
    let (cell, mut memory) =
        noted_cell(folder.path(), graph, "kind = 'gcn'\nhidden_channels = 4", Model::for_job)?;
    assert_all_caught("loss", Strike::Flip, || run(&cell, &mut memory, Some(0)));
    assert_all_caught("scores", Strike::Flip, || run(&cell, &mut memory, None));
    Ok(())
}

#[test]
fn no_bit_that_flips_in_muons_buffers_changes_its_step_unseen() -> Result<()> {
    assert_step_is_guarded("muon", true)
}

#[test]
fn no_bit_that_flips_in_soaps_buffers_or_state_changes_its_step_unseen() -> Result<()> {
    assert_step_is_guarded("soap", true).and_then(|()| assert_step_is_guarded("soap", false))
}

fn assert_step_is_guarded(kind: &str, spares_state: bool) -> Result<()> {
    let text = "dataset = 'd'\nrun = 'r'\n[model]\nkind = 'gcn'\nhidden_channels = 64\n[optimizer]";
    let job = Job::parse(&format!("{text}\nkind = '{kind}'"), "job")?;
    let model = Model::new(&job.model, 3, 2)?;
    let (optimizer, gradient) = (Optimizer::new(&job.optimizer, &model, 1)?, Weights::random(&model, 1));
    let first = shard::initial_state(&model, &job)?;
    assert_all_caught(kind, Strike::Flip, || {
        IS_NOTING.set(!spares_state);
        let mut state = first.clone();
        IS_NOTING.set(true);
        state.step(&model, &optimizer, 0, &gradient, 1.0).map(|()| state.digest())
    });
    Ok(())
}

#[test]
fn no_bit_that_flips_in_an_8_bit_gradients_operands_changes_it_unseen() {
    // All rows but the first of each group round to 53, or to 181 with the offset that some instructions need.
    let (rows, width) = (4 * quantized::GROUP_ROWS, 256);
    let is_peak = |at: usize| (at / width).is_multiple_of(quantized::GROUP_ROWS) || at.is_multiple_of(width);
    let dy = Vec::from_iter((0..rows * width).map(|at| if is_peak(at) { 127.0 } else { 53.0 }));
    let mut x = vec![0.0; rows * Eight.row_words(width)];
    Eight.quantize(&mut x, &dy, width);
    let mut out = vec![0.0; width * width];
    assert_all_caught(
        "int8",
        |draws| Strike::FlipOnStack(draws, [0x3535_3535, 0xb5b5_b5b5]),
        || {
            out.fill(0.0);
            let due = quantized::add_gradient(&mut out, &x, &dy, width, false);
            anyhow::ensure!(checksum::words(&out) == due);
            Ok(digest(0, &out))
        },
    );
}

/// Only AMX leaves them there, so other processors have nothing to catch.
#[test]
fn no_bit_that_flips_in_an_8_bit_products_sums_on_the_stack_changes_it_unseen() {
    let width = 256;
    let (floats, mut out) = (vec![1.0; width * width], vec![0.0; width * width]);
    let (mut x, mut packed) =
        (vec![0.0; width * Eight.row_words(width)], vec![0.0; quantized::packed_words(width, width)]);
    Eight.quantize(&mut x, &floats, width);
    quantized::pack(&mut packed, &floats, width, false);
    let strike = |draws| Strike::FlipOnStack(draws, [127 * (127 + 128) * width as u32; 2]);
    let [_, unseen] = count_strikes("sums", strike, || {
        let due = quantized::product(&mut out, &x, &packed, width);
        anyhow::ensure!(checksum::words(&out) == due);
        Ok(due.into())
    });
    assert_eq!(unseen, 0);
}

/// The compiler may count a sum a few instructions before it scales it, so a rare flip falls between the two.
#[test]
fn a_wrong_integer_sum_in_an_8_bit_product_is_nearly_always_caught() {
    let width = 256;
    let (floats, mut out) = (vec![1.0; width * width], vec![0.0; width * width]);
    let (mut x, mut packed) =
        (vec![0.0; width * Eight.row_words(width)], vec![0.0; quantized::packed_words(width, width)]);
    Eight.quantize(&mut x, &floats, width);
    quantized::pack(&mut packed, &floats, width, false);
    for name in ["product", "gradient"] {
        let [caught, unseen] = count_strikes(name, Strike::FlipInRegister, || {
            let due = if name == "product" {
                quantized::product(&mut out, &x, &packed, width)
            } else {
                out.fill(0.0);
                quantized::add_gradient(&mut out, &x, &floats, width, false)
            };
            anyhow::ensure!(checksum::words(&out) == due);
            Ok(due.into())
        });
        assert!(20 * unseen < caught, "{name}: {caught} were caught, and {unseen} passed unseen");
    }
}

#[test]
#[should_panic(expected = "a slip passed")] // Expected to fail: a known issue.
fn a_processor_that_errs_for_a_moment_within_a_product_is_caught() {
    let folder = tempfile::tempdir().unwrap();
    let lines = "kind = 'gcn'\nhidden_channels = 256";
    let (cell, mut memory) =
        noted_cell(folder.path(), InMemoryGraph::awkward(0), lines, Model::for_job).unwrap();
    let [_, unseen] = count_strikes("slips", |_| Strike::Slip, || run(&cell, &mut memory, Some(0)));
    assert!(unseen == 0, "a slip passed");
}

/// It prints what `journal/bugs/slips-in-entry-wise-work.md` counts.
#[test]
#[ignore = "a measurement"]
fn count_the_slips_that_a_batch_catches() -> Result<()> {
    let jobs = [("gcnii", 64, "float32"), ("gcnii", 64, "int8"), ("gcn", 100, "float32")];
    for (is_weighted, (kind, width, precision)) in
        jobs.map(|it| (false, it)).into_iter().chain([(true, jobs[0])])
    {
        let (folder, graph) = (tempfile::tempdir()?, InMemoryGraph::awkward(0));
        let lines =
            format!("kind = '{kind}'\nhidden_channels = {width}\n[training]\nprecision = '{precision}'");
        let graph = if is_weighted { graph.weighted(0) } else { graph };
        let (cell, mut memory) = noted_cell(folder.path(), graph, &lines, Model::for_job)?;
        count_strikes(
            &format!("{lines:?} {is_weighted}"),
            |_| Strike::Slip,
            || run(&cell, &mut memory, Some(0)),
        );
    }
    Ok(())
}

/// A slip is shorter than either turn, so none can change both alike. A few cancel in a checksum.
#[test]
fn a_processor_that_errs_for_a_moment_within_entry_wise_work_is_caught() {
    use fused::Op::{Load, Scale, Square, Store};
    let (rows, columns) = (4096, 64);
    let x = Vec::from_iter((0..rows * columns).map(|at| Stream::new(1).signed_unit(at as u32)));
    let (chain, mut out) = ([Load, Square, Scale(0.37.into()), Store].map(|op| (op, 0)), x.clone());
    let [caught, unseen] = count_strikes(
        "a chain",
        |_| Strike::Slip,
        || {
            out.copy_from_slice(&x);
            anyhow::ensure!(
                fused::run(&chain, &mut [fused::Buffer::Write(&mut out)], rows, columns).is_some()
            );
            Ok(digest(0, &out))
        },
    );
    assert!(20 * unseen < caught, "{caught} were caught, and {unseen} passed unseen");
}

/// A place in memory, for a test to flip a bit of.
struct Place(usize);

impl Place {
    fn flip(&self) {
        // SAFETY: the tests flip only what is in use. The write is the fault that is being made.
        unsafe { (self.0 as *mut u32).write_volatile((self.0 as *const u32).read_volatile() ^ 1) }
    }
}

/// One of two nodes that are linked. Each holds the whole graph.
struct Linked {
    cell: Cell,
    memory: Memory,
    mesh: Arc<Mesh>,
    generation: Arc<Generation>,
}

impl Linked {
    fn replicas(&self) -> Replicas<'_> {
        Replicas { mesh: &self.mesh, workers: &self.cell.workers, generation: &self.generation }
    }
}

/// Has two replicas, or else two stages, each do `work`, which is told whether it is the first. Returns whether that
/// one found a flipped bit.
fn first_of_two_catches(
    are_stages: bool,
    work: impl Fn(&mut Linked, bool) -> Result<()> + Sync,
) -> Result<bool> {
    let folder = tempfile::tempdir()?;
    let (listeners, start) = listening(folder.path(), 2)?;
    let (mut nodes, reports) = (Vec::new(), [(); 2].map(|()| Arc::new(Mutex::new(Vec::new()))));
    for ((listener, reports), node) in listeners.iter().zip(&reports).zip(0..) {
        let (own, lines) = (folder.path().join(node.to_string()), "kind = 'gcn'\nembeddings = 'learned'");
        std::fs::create_dir(&own)?;
        let (mut cell, memory) = noted_cell(&own, InMemoryGraph::awkward(0), lines, Model::for_job)?;
        let plan = &mut cell.setup.plan;
        if are_stages {
            plan.layers.extend_from_within(..)
        } else {
            plan.counts.extend_from_within(..)
        }
        plan.cells.extend_from_within(..);
        cell.setup.node = NodeId(node);
        cell.layout.exchanging.frames = 1;
        cell.workers = Workers::new(&cell.layout, 1)?;
        let generation = Arc::new(Generation::new(1, Reporter(reports.clone())));
        let mesh = Arc::new(Mesh::open(&cell, listener, &start, &generation)?.0);
        cell.part.me = mesh.me;
        nodes.push(Linked { cell, memory, mesh, generation });
    }
    std::thread::scope(|scope| {
        for (node, is_first) in nodes.iter_mut().zip([true, false]) {
            let work = &work;
            scope.spawn(move || {
                node.mesh.wait_until_connected();
                work(node, is_first).unwrap_or_else(|error| node.generation.fail(&error));
            });
        }
    });
    let report = serde_json::from_slice(&lock(&reports[0]));
    nodes.iter().for_each(|node| node.generation.end());
    Ok(matches!(report, Ok(Report::Fault { kind: FaultKind::Corrupt, .. })))
}

/// Has two partitions deliver two rows to each other. The first flips a bit of the frame that it is filling, or of the
/// one that it has just got, or neither. Returns whether it caught that.
fn deliver_between_two(flips: [bool; 2]) -> Result<bool> {
    first_of_two_catches(false, |node, is_first| {
        let (ours, mut theirs) = ([[1u32; 4]; 2], [0; 8]);
        let outbox = lock(&node.cell.workers.frames[0]).as_ptr();
        let places = [outbox, theirs.as_mut_ptr()].map(|it| Place(it as usize));
        let mut from = vec![&mut [][..], &mut theirs[..]];
        from.rotate_left(node.mesh.me.index());
        let row_for = |_, row: usize| {
            (is_first && flips[0] && row == 1).then(|| places[0].flip());
            &ours[row][..]
        };
        let arrived = |_: &[u32]| _ = (is_first && flips[1]).then(|| places[1].flip());
        node.replicas().deliver(4, |_| 2, row_for, from, arrived)
    })
}

#[test]
fn a_bit_that_flips_in_a_frame_before_it_is_sent_or_after_it_has_arrived_is_caught() -> Result<()> {
    assert!(!deliver_between_two([false, false])?);
    assert!(deliver_between_two([true, false])? && deliver_between_two([false, true])?);
    Ok(())
}

#[test]
fn a_bit_that_flips_in_a_note_before_it_has_gone_is_caught() -> Result<()> {
    for (is_alone, flips) in [(false, false), (false, true), (true, false), (true, true)] {
        let caught = first_of_two_catches(true, |node, is_first| {
            let mut links = StageLinks::new(node.mesh.clone(), node.generation.clone(), true);
            let mut note = Note::new(vec![if is_first { 0.3 } else { 0.0 }]);
            if !is_first {
                links.receive_note(Flow::Forward, 0, &mut note)?;
                assert_eq!(note.read()?, &[0.3], "a flipped note has arrived");
                return Ok(());
            }
            let place = Place(note.read()?.as_ptr() as usize);
            flips.then(|| place.flip());
            if is_alone {
                return links.send_note(0, &note);
            }
            links.send(node.replicas(), Flow::Forward, 0, note, Vec::new()).and_then(|()| links.finish())
        })?;
        assert_eq!(caught, flips);
    }
    let note = Note::new(vec![0.3]);
    let flip_as_it_goes = |frame: &[u8]| {
        Place(frame.as_ptr() as usize).flip();
        Ok(())
    };
    assert!(carry_note(&note, flip_as_it_goes).unwrap_err().is::<Corrupt>());
    Ok(())
}

#[test]
fn a_lent_matrix_arrives_whole_or_its_receiver_can_tell() -> Result<()> {
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Case {
        Copied,
        Refused,
        Flipped,
        Abandoned,
    }
    let shape = stratum_plan::Shape::whole(4099);
    for case in [Case::Copied, Case::Refused, Case::Flipped, Case::Abandoned] {
        let (found, offered) = (Mutex::new(None), std::sync::Barrier::new(2));
        first_of_two_catches(true, |node, is_first| {
            node.cell.layout.matrices = [(shape, 1)].into();
            let pool = crate::pool::Pool::new(&node.cell.layout, &node.cell.part, 1)?;
            let (mut matrix, mut note) = (pool.take(shape).expect("there is one"), Note::new(Vec::new()));
            let take_turns = is_first || case != Case::Refused;
            let mut links = StageLinks::new(node.mesh.clone(), node.generation.clone(), take_turns);
            let peer = node.mesh.next.iter().chain(&node.mesh.previous).next().expect("there are two");
            if is_first {
                for side in &mut matrix.sides() {
                    side.fill_and_seal(shape.width, |at, row| row.fill(1.0 + at as f32));
                }
                matrix.rows[7] *= if case == Case::Flipped { -1.0 } else { 1.0 };
                links.send(node.replicas(), Flow::Forward, 0, note, vec![matrix])?;
                while peer.link.bytes_moved() <= stratum_wire::FRAME_OVERHEAD_BYTES {
                    std::thread::yield_now();
                }
                (case == Case::Abandoned).then(|| peer.link.close());
                offered.wait();
                return links.finish();
            }
            offered.wait();
            links.receive_note(Flow::Forward, 0, &mut note)?;
            if case == Case::Refused {
                peer.receive(0, &mut [0; size_of::<stratum_wire::Loan>()])?;
                peer.send(0, &[0])?;
            }
            links.receive(node.replicas(), Flow::Forward, 0, &mut matrix)?;
            let used = matrix.used_words();
            *lock(&found) = Some((matrix.verify(0..used).is_ok(), peer.link.bytes_moved() > used as u64));
            Ok(())
        })?;
        let is_intact_and_used_the_socket = (case != Case::Flipped, case == Case::Refused);
        assert_eq!(
            *lock(&found),
            (case != Case::Abandoned).then_some(is_intact_and_used_the_socket),
            "{case:?}"
        );
    }
    Ok(())
}

#[test]
fn a_bit_that_flips_in_a_list_of_rows_to_fetch_is_caught() -> Result<()> {
    const WANTED: u32 = 12;
    // A node has the vertices that it wants, their ids as sent, and the rows that it was asked for.
    for victim in 0..=3 {
        let caught = first_of_two_catches(false, |node, is_first| {
            let part = &node.cell.part;
            // Each takes the other for the owner of all.
            let owners = &vec![Partition(is_first.into()); part.tiles.len()];
            let (peers, rows) = (Peers { replicas: node.replicas(), part, owners }, vec![0.5; 32]);
            let wants = |_, want: &mut dyn FnMut(u32)| {
                (10..10 + WANTED).for_each(want);
                Ok(())
            };
            let mut fetcher = Fetcher::new(WANTED as usize, WANTED as usize)?;
            IS_NOTING.set(is_first);
            fetcher.in_rounds(peers, &[Columns(&rows, 1)], 1, wants, |_, _| {
                let noted =
                    BUFFERS.with(|all| all.each_ref().map(|[start, words]| (start.get(), words.get())));
                let mut lists =
                    noted.iter().filter(|&&(start, words)| start != 0 && words >= WANTED as usize);
                lists.nth(victim).into_iter().for_each(|(start, _)| Place(start + size_of::<u32>()).flip());
                Ok(())
            })
        })?;
        assert_eq!(caught, victim < 3, "list {victim}");
    }
    Ok(())
}

#[test]
fn a_mirror_whose_embedding_is_not_its_owners_is_caught() -> Result<()> {
    for has_drifted in [false, true] {
        let caught = first_of_two_catches(false, |node, is_first| {
            // Each mirrors the other's first row.
            let (Cell { part, setup, .. }, me) = (&mut node.cell, usize::from(!is_first));
            part.vertices.push(part.vertices[0]);
            (part.mirrored, part.first_mirrors) = (vec![vec![0]; 2], vec![0, me, 1]);
            part.mirrored[me].clear();
            let (model, held, shards) =
                (&setup.model, HeldRows::of(&part.vertices[..1]), [setup.outbox.join("s")]);
            let mut mirrors =
                State::empty(Weights::zero_rows, model, 0..model.layers(), held, &setup.optimizer, 0);
            shard::write(&shards[0], model, &node.memory.state, true)?;
            shard::load(&shards, model, 0, &mut mirrors)?;
            let row = Place(mirrors.weights(0)?[model.tables()[0]].as_ptr() as usize);
            (has_drifted && is_first).then(|| row.flip());
            node.cell.peers(node.replicas()).compare_mirrors(&node.memory.state, &mirrors)
        })?;
        assert_eq!(caught, has_drifted);
    }
    Ok(())
}
