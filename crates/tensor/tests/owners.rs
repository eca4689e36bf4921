//! The step at the owners: against a reference, through every code, within its limit, and on the shapes of real models.

use proptest::collection::vec;
use proptest::prelude::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmstep_tensor::{
    Chunk, Clip, Codec, Coded, Decay, Dtype, Feedback, Format, LocalSteps, Matrices, Model, ModelError, Moments, Muon,
    Optimizer, OwnersAdam, ParameterGroup, Role, Schedule, Shard, ShardState, Stage, StepError, StepOrder, Tensor,
    buffers,
};

const SCHEDULE: Schedule = Schedule { peak_rate: 0.05, warmup_steps: 3, decay: Decay::None };
const ORDER: StepOrder =
    StepOrder { number: 1, clip: Clip::NONE, format: Format::F32, seed: 7, threads: 1, holds_idle: true };

const ROLES: [Role; 5] = [Role::MATRIX, Role::TRANSPOSED_MATRIX, Role::Embedding, Role::Table, Role::Vector];

/// All owners and one replica.
struct Run {
    model: Model,
    weights: Vec<Chunk>,
    states: Vec<Option<ShardState>>,
    order: StepOrder,
}

impl Run {
    fn new(model: &Model, format: Format) -> Self {
        model.validate().unwrap();
        let weights = model.cut(&vec![0.0; model.parameters() as usize]);
        let (states, order) = (vec![None; model.shards().len()], StepOrder { format, ..ORDER });
        Self { model: model.clone(), weights, states, order }
    }

    /// Also checks that deciders would accept the step.
    fn step(&mut self, gradient: &[f32]) -> Vec<Coded> {
        let (mut mean, mut step) = (self.model.cut(gradient).into_iter(), Vec::new());
        for (shard, state) in self.model.shards().iter().zip(&mut self.states) {
            let mean = mean.by_ref().take(shard.chunks().len()).collect();
            let (chunks, next) = self.model.step_shard(shard, state.as_ref(), mean, &self.order).unwrap();
            step.extend(chunks);
            *state = Some(next);
        }
        let limits = self.model.step_peak_limits(self.order.number, self.order.format);
        assert!(step.iter().zip(limits).all(|(chunk, limit)| chunk.peak() <= limit));
        let update: Vec<Chunk> = step.iter().map(Coded::decode).collect();
        self.weights = self.model.step(&self.weights, &update, self.order.number).unwrap();
        self.order.number += 1;
        step
    }

    fn weights(&self) -> Vec<f32> {
        self.weights.iter().flat_map(Chunk::values).copied().collect()
    }
}

fn named(tensors: &[(&str, &[u64])]) -> Vec<(String, Vec<u64>)> {
    tensors.iter().map(|(name, shape)| (name.to_string(), shape.to_vec())).collect()
}

fn small() -> Model {
    let tensors = [("up", [64, 32], 0), ("down", [32, 64], 0), ("wte", [40, 32], 2), ("bias", [1, 64], 2)];
    let tensors = tensors.map(|(name, shape, group)| Tensor::new(name, &shape, group));
    let mut groups = reference_model().groups().to_vec();
    (groups[0].weight_decay, groups[2].rate_scale) = (0.05, 0.1);
    Model::new(tensors.into(), groups, SCHEDULE).with_chunk_len(1024)
}

fn noise(len: u64, seed: u64) -> Vec<f32> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    (0..len).map(|_| rng.random_range(-1.0..1.0)).collect()
}

fn rms(values: impl IntoIterator<Item = f32>) -> f32 {
    let squares: Vec<f64> = values.into_iter().map(|value| f64::from(value).powi(2)).collect();
    (squares.iter().sum::<f64>() / squares.len() as f64).sqrt() as f32
}

fn update_formats() -> std::collections::HashSet<Format> {
    Codec::all().map(|codec| codec.format(Stage::Update)).collect()
}

/// The model of reference/owners.py.
fn reference_model() -> Model {
    let feedback = Feedback { lookahead: 3.0, keep: 0.99, limit: 12.0 };
    let muon = |transposed| {
        let muon = Muon { momentum: 0.9, nesterov: 0.7, beta2: 0.95, iterations: 5, transposed, feedback };
        ParameterGroup { optimizer: Optimizer::Muon(muon), weight_decay: 0.1, rate_scale: 1.0 }
    };
    let adam = OwnersAdam { moments: Moments { beta1: 0.8, beta2: 0.95, epsilon: 1e-3 }, cautious: true, feedback };
    let adam = ParameterGroup { optimizer: Optimizer::OwnersAdam(adam), weight_decay: 0.0, rate_scale: 0.5 };
    let shapes: [(&[u64], usize); 6] =
        [(&[4, 7], 0), (&[9, 4], 0), (&[5, 2, 3], 0), (&[3, 8], 1), (&[6, 4], 2), (&[5], 2)];
    let tensors = shapes.iter().enumerate().map(|(at, (shape, group))| Tensor::new(at.to_string(), shape, *group));
    Model::new(tensors.collect(), vec![muon(false), muon(true), adam], SCHEDULE)
}

fn reference_values(seed: u64) -> Vec<f32> {
    let value = |at: u64| (((at * at * 31 + at * seed * 17 + seed * seed * 7) % 257) as f32 - 128.5) / 128.0;
    (0..reference_model().parameters()).map(value).collect()
}

#[test]
fn it_matches_pytorch_wherever_whole_matrices_are_cut_into_shards() {
    let theirs: Vec<f32> = serde_json::from_str(include_str!("reference/owners.json")).unwrap();
    for (chunk_len, shards) in [(2, 19), (16, 4), (1000, 1)] {
        let mut run = Run::new(&reference_model().with_chunk_len(chunk_len), Format::F32);
        run.weights = run.model.cut(&reference_values(0));
        (1..=12).for_each(|number| _ = run.step(&reference_values(number)));
        assert_eq!((run.states.len(), run.weights().len()), (shards, theirs.len()));
        for (index, (ours, theirs)) in run.weights().iter().zip(&theirs).enumerate() {
            assert!((ours - theirs).abs() < 2e-5, "parameter {index} is {ours}, and should be {theirs}");
        }
    }
}

#[test]
fn a_replica_gets_the_same_bits_on_every_machine_and_the_stored_settings_keep_theirs() {
    let model = reference_model().with_chunk_len(16);
    let next = model.step(&model.cut(&reference_values(0)), &model.cut(&reference_values(1)), 2).unwrap();
    assert_eq!(Chunk::root(&next).prefix(), 502_295_332_953_573_552);
    assert_eq!(swarmstep_tensor::Hash::of_value("model", &model).prefix(), 2_275_314_066_713_817_217);
}

/// Checks that every code leads to nearly the weights that exact steps do.
fn assert_codes_follow_exact_steps(model: &Model, steps: u64) {
    assert_eq!(codes_that_stray(model, steps, ORDER.seed), []);
}

/// The codes that end 6% or more from the weights of exact steps, with how far, if they are drawn from this seed.
fn codes_that_stray(model: &Model, steps: u64, code_seed: u64) -> Vec<(Format, f32)> {
    let after = |format| {
        let (mut run, steady) = (Run::new(model, format), noise(model.parameters(), 0));
        run.order.seed = code_seed;
        for seed in 1..=steps {
            run.step(&Vec::from_iter(noise(model.parameters(), seed).iter().zip(&steady).map(|(a, b)| a / 4.0 + b)));
        }
        run.weights()
    };
    let exact = after(Format::F32);
    let error = |format| rms(after(format).iter().zip(&exact).map(|(a, b)| a - b)) / rms(exact.clone());
    let formats = Format::ALL.into_iter().filter(|format| update_formats().contains(format));
    formats.map(|format| (format, error(format))).filter(|(_, error)| !(..0.06).contains(error)).collect()
}

#[test]
fn what_a_code_leaves_out_is_sent_later() {
    assert_codes_follow_exact_steps(&small(), 100);
}

/// The coarsest code lags by three steps, and a hundredth of that lag is given up at each step. So 3% never arrive.
#[test]
fn with_the_defaults_a_codes_error_does_not_pile_up() {
    assert_codes_follow_exact_steps(&with_the_defaults(), 300);
}

#[test]
fn nor_is_it_over_that_bound_after_a_hundred_steps() {
    assert_codes_follow_exact_steps(&with_the_defaults(), 100);
}

#[test]
#[should_panic(expected = "known issue CHECK 572")]
fn whatever_the_codes_seed() {
    for seed in 1..=16 {
        let strays = codes_that_stray(&with_the_defaults(), 100, seed);
        assert!(strays.iter().all(|(_, error)| *error < 0.07), "seed {seed}: {strays:?}");
        assert!(strays.is_empty(), "known issue CHECK 572: seed {seed}: {strays:?}");
    }
}

fn with_the_defaults() -> Model {
    let tensors = named(&[("wte.weight", &[40, 32]), ("up", &[64, 32]), ("down", &[32, 64]), ("bias", &[64])]);
    Model::for_owners(tensors, SCHEDULE).with_chunk_len(1024)
}

#[test]
fn the_limit_does_not_bind_on_gradients_that_are_all_noise() {
    let model = small();
    for format in update_formats() {
        let mut run = Run::new(&model, format);
        for number in 1..=30 {
            let step = run.step(&noise(model.parameters(), number));
            for (chunk, limit) in step.iter().zip(model.step_peak_limits(number, format)) {
                let share = chunk.peak() / limit;
                assert!((0.02..0.8).contains(&share), "{format:?} has {share} of its limit in step {number}");
            }
        }
    }
}

#[test]
fn an_owner_keeps_within_a_tight_limit_and_a_rate_of_zero() {
    let mut groups = small().groups().to_vec();
    groups[0].optimizer =
        Optimizer::Muon(Muon { feedback: Feedback { limit: 1.0, ..Feedback::DEFAULT }, ..Muon::DEFAULT });
    let schedule = Schedule { decay: Decay::Linear { steps: 2, final_share: 0.0 }, ..SCHEDULE };
    let model = Model::new(small().tensors().to_vec(), groups, schedule).with_chunk_len(1024);
    for format in update_formats() {
        let mut run = Run::new(&model, format);
        let peaks = Vec::from_iter((1..=5).map(|seed| run.step(&noise(model.parameters(), seed))[0].peak()));
        assert!(peaks[0] > 0.9 * model.step_peak_limits(1, format)[0] && peaks[4] == 0.0, "{format:?}: {peaks:?}");
    }
}

#[test]
fn after_its_state_is_lost_adam_warms_up_in_ten_steps_and_muon_does_not() {
    let model = small();
    let mean = model.cut(&noise(model.parameters(), 1));
    let shares = |shard: &Shard, first: u64| {
        let both = [shard.clone(), shard.clone().without_warmup()].map(|shard| {
            let (own, mut state) = (Vec::from_iter(shard.chunks().map(|at| mean[at as usize].clone())), None);
            let moves = (first..first + 30).map(|number| {
                let order = StepOrder { number, ..ORDER };
                let (step, next) = model.step_shard(&shard, state.as_ref(), own.clone(), &order).unwrap();
                state = Some(next);
                rms(step[0].decode().into_values())
            });
            Vec::from_iter(moves)
        });
        Vec::from_iter(both[0].iter().zip(&both[1]).map(|(warmed, plain)| warmed / plain))
    };
    let (matrix, table) = (&model.shards()[0], &model.shards()[2]);
    let late = shares(table, 100);
    assert!((late[0] - 0.1).abs() < 1e-5 && late[10..].iter().all(|share| (share - 1.0).abs() < 1e-5), "{late:?}");
    assert_eq!((shares(table, 1), shares(matrix, 100)), (vec![1.0; 30], vec![1.0; 30]));
}

#[test]
fn a_matrix_whose_gradient_has_ceased_comes_to_rest_but_in_a_run_of_an_old_version() {
    let late_step = |holds_idle| {
        let mut run = Run::new(&small(), Format::F32);
        run.order.holds_idle = holds_idle;
        let mut gradient = noise(run.model.parameters(), 1);
        run.step(&gradient);
        gradient[..64 * 32].fill(0.0);
        let step = (0..50).map(|_| run.step(&gradient)).last().unwrap();
        rms(step[0].decode().into_values()) / rms(step[2].decode().into_values())
    };
    assert!(late_step(true) < 0.01 && late_step(false) > 0.5, "{} and {}", late_step(true), late_step(false));
}

#[test]
fn a_faulty_owner_moves_no_weight_beyond_the_limit() {
    let model = reference_model();
    let all = |value| model.cut(&vec![value; model.parameters() as usize]);
    assert!(all(2.0)[0].peak() > model.step_peak_limits(3, Format::F32)[0]);
    let next = model.step(&all(0.0), &all(-1e30), 3).unwrap();
    // Four times the limit of 12, times the rate, over the root of the inputs or times the group's scale.
    let (first, last) = (next[0].values()[0], *next[0].values().last().unwrap());
    assert_eq!([first, last], [(48.0 * 0.05 / 7.0_f64.sqrt()) as f32, 1.2]);
    assert_eq!(model.step(&all(0.0), &all(f32::NAN), 3), Err(StepError::NotFinite(0)));
}

#[test]
fn clipping_scales_the_gradient_and_never_the_step() {
    let model = small();
    let (mut clipped, mut scaled) = (Run::new(&model, Format::F32), Run::new(&model, Format::F32));
    let (first, second) = (noise(model.parameters(), 1), noise(model.parameters(), 2));
    assert_eq!(clipped.step(&first), scaled.step(&first));
    clipped.order.clip = Clip::to_norm(1e6, [16e12]);
    assert_eq!(clipped.step(&second), scaled.step(&Vec::from_iter(second.iter().map(|value| value / 4.0))));
    assert_eq!(model.clipped(model.cut(&first), Some(0.1)), model.cut(&first));
}

#[test]
fn averaged_buffers_pass_through_exactly_in_every_code() {
    let (mut tensors, mut groups) = (small().tensors().to_vec(), small().groups().to_vec());
    buffers::append(&mut tensors, &mut groups, "running_var", &[1000], Dtype::F32);
    let model = Model::in_shard_order(tensors, groups, SCHEDULE).with_chunk_len(1024);
    let trained = model.trained_values() as usize;
    for format in update_formats() {
        let mut run = Run::new(&model, format);
        run.order.clip = Clip::to_norm(1.0, [100.0]);
        run.step(&[noise(trained as u64, 1), vec![0.5], vec![300.0; 1000]].concat());
        assert_eq!(run.weights()[trained..], [vec![0.0], vec![600.0; 1000]].concat());
        assert_ne!(run.weights()[trained - 1], 0.0);
    }
}

#[test]
fn gradients_of_any_size_and_rank_give_a_sound_step() {
    let model = Model::for_owners(named(&[("w", &[256, 512]), ("b", &[256])]), Schedule::constant(1.0));
    let (left, right) = (noise(257, 1), noise(512, 2));
    for scale in [0.0, 2e-44, 1e-30, 1.0, 3e38] {
        let rank_one = left.iter().flat_map(|a| right.iter().map(move |b| scale * a * b));
        let gradient: Vec<f32> = rank_one.take(model.parameters() as usize).collect();
        let mut run = Run::new(&model, Format::F32);
        run.step(&gradient);
        // No larger than a matrix of full rank would give.
        assert!(rms(run.weights()[..256 * 512].to_vec()) < (1.0 + Feedback::DEFAULT.lookahead as f32) / 512_f32.sqrt());
        assert_eq!(rms(run.weights()) > 0.0, scale > 0.0);
        run.step(&Vec::from_iter(gradient.iter().map(|value| -value)));
    }
}

#[test]
fn several_cores_give_the_bits_of_one() {
    let model = Model::for_owners(named(&[("w", &[600, 300])]), SCHEDULE);
    let [one, three] = [1, 3].map(|threads| {
        let mut run = Run::new(&model, Format::F32);
        run.order.threads = threads;
        run.step(&noise(model.parameters(), 1));
        run.weights()
    });
    assert!(one == three);
    // Its singular values are between 0.68 and 1.2, which they would not be if a panel were missed.
    let full = (1.0 + Feedback::DEFAULT.lookahead) * model.rate(1) / 300_f64.sqrt();
    assert!((0.8..1.1).contains(&(f64::from(rms(one)) / full)));
}

#[test]
fn a_step_refuses_what_does_not_fit_its_shard() {
    let model = small();
    let (shards, mean) = (model.shards(), model.cut(&noise(model.parameters(), 1)));
    let step = |state, mean: &[Chunk], number| {
        model.step_shard(&shards[0], state, mean.to_vec(), &StepOrder { number, ..ORDER }).err()
    };
    let (_, other) = model.step_shard(&shards[1], None, mean[2..4].to_vec(), &ORDER).unwrap();
    assert_eq!(step(None, &mean[..2], 1), None);
    assert_eq!(step(None, &mean[..1], 1), Some(StepError::UpdateLayout));
    assert_eq!(step(None, &mean[..2], 0), Some(StepError::NumberZero));
    assert_eq!(step(Some(&other), &mean[..2], 1), Some(StepError::StateLayout));
    let spoilt = [mean[0].clone(), Chunk::from_values(vec![f32::NAN; 1024])];
    assert_eq!(step(None, &spoilt, 1), Some(StepError::NotFinite(1)));
}

/// In the order of their names, as `init` finds them.
fn layered(outer: &[(&str, &[u64])], layer: &[(&str, &[u64])], layers: usize) -> Model {
    let inner =
        (0..layers).flat_map(|at| named(layer).into_iter().map(move |(name, it)| (format!("h.{at}.{name}"), it)));
    let tensors: std::collections::BTreeMap<_, _> = inner.chain(named(outer)).collect();
    Model::for_owners(tensors, SCHEDULE)
}

fn llama(width: u64, keys: u64, hidden: u64) -> Model {
    let layer: [(&str, &[u64]); 8] = [
        ("input_layernorm.weight", &[width]),
        ("self_attn.q_proj.weight", &[width, width]),
        ("self_attn.k_proj.weight", &[keys, width]),
        ("self_attn.v_proj.weight", &[keys, width]),
        ("self_attn.o_proj.weight", &[width, width]),
        ("mlp.gate_proj.weight", &[hidden, width]),
        ("mlp.up_proj.weight", &[hidden, width]),
        ("mlp.down_proj.weight", &[width, hidden]),
    ];
    layered(&[("model.embed_tokens.weight", &[8001, width]), ("lm_head.weight", &[8001, width])], &layer, 24)
}

fn counts_by_role(model: &Model) -> [usize; 5] {
    ROLES.map(|role| Role::guesses(model.tensors()).into_iter().filter(|&it| it == role).count())
}

fn longest_shard(model: &Model) -> usize {
    model.shards().iter().map(|shard| shard.chunks().len() * model.chunk_len()).max().unwrap()
}

#[test]
fn each_matrix_of_gpt2_and_of_llama_is_a_shard() {
    let layer: [(&str, &[u64]); 6] = [
        ("ln_1.weight", &[768]),
        ("attn.c_attn.weight", &[768, 2304]),
        ("attn.c_attn.bias", &[2304]),
        ("attn.c_proj.weight", &[768, 768]),
        ("mlp.c_fc.weight", &[768, 3072]),
        ("mlp.c_proj.weight", &[3072, 768]),
    ];
    let gpt2 = layered(&[("wte.weight", &[50257, 768]), ("wpe.weight", &[1024, 768])], &layer, 12);
    let llamas = [llama(1024, 256, 2816), llama(896, 128, 4864), llama(960, 320, 2560)];
    for (model, roles) in llamas.into_iter().map(|it| (it, [168, 0, 1, 1, 24])).chain([(gpt2, [0, 48, 0, 2, 24])]) {
        assert_eq!(counts_by_role(&model), roles);
        let head = model.tensors().iter().find(|it| ["lm_head.weight", "wte.weight"].contains(&&*it.name)).unwrap();
        assert_eq!(model.groups()[head.group].rate_scale, 43.0 / head.shape[1] as f64);
        assert!(model.chunk_len() > 100_000);
        for (shard, matrix) in model.shards().iter().zip(&model.tensors()[..roles[0] + roles[1]]) {
            assert_eq!((shard.chunks().len() * model.chunk_len()) as u64, matrix.parameters());
        }
        let costs = Vec::from_iter(model.shards().iter().map(Shard::cost));
        assert!(costs.len() < 300 && costs.iter().max().unwrap() * 40 < costs.iter().sum());
    }
    let linear = layered(&[], &[("attn.c_attn.weight", &[2304, 768]), ("mlp.c_proj.weight", &[768, 3072])], 1);
    assert_eq!(counts_by_role(&linear), [2, 0, 0, 0, 0]);
}

#[test]
fn kernels_and_matrices_of_odd_sizes_make_short_shards_too() {
    let layer: [(&str, &[u64]); 3] =
        [("conv1.weight", &[512, 512, 3, 3]), ("conv2.weight", &[64, 64, 3, 3]), ("bn.weight", &[64])];
    let resnet = layered(&[("conv1.weight", &[64, 3, 7, 7]), ("fc.weight", &[1000, 512])], &layer, 8);
    assert_eq!(counts_by_role(&resnet), [17, 0, 0, 1, 8]);
    assert_eq!(longest_shard(&resnet), 512 * 512 * 9);
    let layer = 2 * 1001 * 1001 + 2 * 333 * 1001 + 3 * 2731 * 1001;
    assert!(longest_shard(&llama(1001, 333, 2731)) <= layer);
}

#[test]
fn equal_matrices_of_any_size_take_equal_steps() {
    for shape in [[100, 100], [200, 200], [37, 401]] {
        let (model, size) = (layered(&[], &[("w", &shape)], 24), shape[0] * shape[1]);
        let mut run = Run::new(&model, Format::F32);
        run.step(&noise(size, 1).repeat(24));
        let weights = run.weights();
        assert!(weights.chunks(size as usize).all(|matrix| matrix == &weights[..size as usize]), "{shape:?}");
        assert!(longest_shard(&model) <= 8 << 14, "{shape:?}");
    }
}

fn steps_of(shapes: &[&[u64]], role: Role, chunk_len: usize) -> (Vec<f32>, usize) {
    let tensors = shapes.iter().enumerate().map(|(at, shape)| Tensor::new(at.to_string(), shape, 0)).collect();
    let model = Model::new(tensors, vec![role.group()], SCHEDULE).with_chunk_len(chunk_len);
    let mut run = Run::new(&model, Format::F32);
    (1..=4).for_each(|seed| _ = run.step(&noise(model.parameters(), seed)));
    (run.weights(), run.states.len())
}

#[test]
fn a_stack_takes_the_very_steps_of_its_matrices_and_is_cut_into_shards_between_them() {
    for (transposed, chunk_len) in [(false, 64), (true, 64), (false, 1920), (true, 1001)] {
        let role = |each| Role::Matrices(Matrices { transposed, each });
        let apart = steps_of(&[&[24, 40][..]; 6], role(None), chunk_len);
        assert_eq!(steps_of(&[&[6, 24, 40]], role(Some([24, 40])), chunk_len), apart);
        assert_eq!(steps_of(&[&[144, 40]], role(Some([24, 40])), chunk_len), apart);
    }
}

#[test]
fn a_stack_must_be_whole_matrices() {
    for each in [[7, 40], [0, 40], [u64::MAX, 2]] {
        let group = Role::Matrices(Matrices { transposed: false, each: Some(each) }).group();
        let model = Model::new(vec![Tensor::new("w", &[6, 24, 40], 0)], vec![group], SCHEDULE);
        assert_eq!(model.validate(), Err(ModelError::Stack("w".into())));
    }
}

/// Runs of versions 3000 to 3002 took a stack for one matrix, with a Nesterov's share of 0.9. Their charters say so.
#[test]
fn a_stored_run_still_steps_a_stack_as_one_matrix() {
    let stored = r#"{"optimizer": {"Muon": {"momentum": 0.95, "nesterov": 0.9, "beta2": 0.95, "iterations": 5,
        "transposed": false, "feedback": {"lookahead": 3.0, "keep": 0.99, "limit": 12.0}}},
        "weight_decay": 0.01, "rate_scale": 1.0}"#;
    let run = |name, shape: &[u64]| {
        let groups = vec![serde_json::from_str(stored).unwrap()];
        Run::new(&Model::in_shard_order(vec![Tensor::new(name, shape, 0)], groups, SCHEDULE), Format::F32)
    };
    let (mut stack, mut flat) = (run("experts.down_proj", &[16, 24, 40]), run("w", &[16, 960]));
    (1..=4).for_each(|seed| assert_eq!(stack.step(&noise(15_360, seed)), flat.step(&noise(15_360, seed))));
    assert_eq!(stack.weights(), flat.weights());
    // An owner's products differ by processor. These do not, and are what version 3002 gave.
    let model = stack.model;
    let next = model.step(&model.cut(&noise(15_360, 5)), &model.cut(&noise(15_360, 6)), 2).unwrap();
    let hashes = [swarmstep_tensor::Hash::of_value("model", &model), Chunk::root(&next)].map(|it| it.prefix());
    assert_eq!(hashes, [13_630_057_328_925_777_059, 12_952_352_501_766_785_127]);
}

#[test]
fn a_published_files_experts_and_wide_biases_are_guessed() {
    let stack = |transposed, each| Role::Matrices(Matrices { transposed, each: Some(each) });
    let tensors: [(&str, &[u64], Role); 8] = [
        ("a.experts.gate_up_proj", &[4, 64, 32], stack(false, [64, 32])),
        ("a.experts.down_proj", &[4, 32, 32], stack(false, [32, 32])),
        ("a.gate.weight", &[16, 32], Role::MATRIX),
        ("b.experts.gate_up_proj", &[32, 48, 64], stack(true, [48, 64])),
        ("b.experts.down_proj", &[32, 32, 48], stack(true, [32, 48])),
        ("b.experts.down_proj_bias", &[32, 48], Role::Vector),
        ("b.q_norm.weight", &[32, 48], Role::Vector),
        ("pos_conv.weight", &[64, 16, 128], Role::MATRIX),
    ];
    assert_eq!(Role::guesses(&tensors.map(|(name, shape, _)| Tensor::new(name, shape, 0))), tensors.map(|it| it.2));
}

#[test]
fn rows_that_an_older_run_cuts_off_a_matrix_move_about_as_far_as_the_others() {
    let model = layered(&[], &[("w", &[37, 101])], 12).with_chunk_len(256);
    let (shards, mean) = (model.shards_cutting_matrices(), model.cut(&noise(model.parameters(), 1)));
    let mut step = Vec::new();
    for shard in &shards {
        let own = shard.chunks().map(|index| mean[index as usize].clone()).collect();
        let (chunks, _) = model.step_shard(shard, None, own, &StepOrder { format: Format::F32, ..ORDER }).unwrap();
        step.extend(chunks.iter().flat_map(|chunk| chunk.decode().into_values()));
    }
    let usual = rms(step.clone());
    assert!(shards.len() >= 12);
    assert!(step.chunks(50).all(|some| (0.5..1.7).contains(&(rms(some.to_vec()) / usual))));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn shards_cover_any_model_and_every_weight_moves(
        tensors in vec((vec(0..9u64, 0..4), 0..5usize), 1..8),
        chunk_len in 1..20usize,
    ) {
        let tensors = tensors.iter().enumerate().map(|(at, (shape, group))| Tensor::new(at.to_string(), shape, *group));
        let model = Model::new(tensors.collect(), ROLES.map(Role::group).into(), SCHEDULE).with_chunk_len(chunk_len);
        prop_assume!(model.parameters() > 0);
        prop_assert!(model.shards().iter().flat_map(Shard::chunks).eq(0..model.gradient_chunks()));
        prop_assert!(model.shards().iter().all(|shard| !shard.chunks().is_empty()));
        let mut run = Run::new(&model, Format::F32);
        run.step(&noise(model.parameters(), 1));
        prop_assert!(run.weights().iter().all(|&weight| weight != 0.0));
    }
}

#[test]
fn a_model_steps_either_at_its_owners_or_at_every_peer() {
    let groups = vec![small().groups()[0], ParameterGroup::new(Optimizer::Sgd { momentum: 0.0 })];
    assert_eq!(Model::new(vec![Tensor::new("w", &[2, 2], 0)], groups, SCHEDULE).validate(), Err(ModelError::Mixed));
}

#[test]
fn under_local_steps_owners_take_nesterovs_step_even_in_the_last_epoch_and_replicas_decay_nothing() {
    let falling = Schedule { decay: Decay::Linear { steps: 2, final_share: 0.0 }, ..SCHEDULE };
    let local = LocalSteps { rate: 0.7, momentum: 0.5, ..LocalSteps::of(32) };
    let model = Model::for_owners(named(&[("h.0.w", &[64, 32]), ("bias", &[7])]), falling);
    let mut run = Run::new(&model.with_local_steps(local).unwrap(), Format::F32);
    let (mut velocity, mut expected) = (0.0, 0.0);
    // The last epoch's steps begin at half of the rate.
    for (moved, kept) in [(0.01, 0.5), (-0.02, 0.5), (0.03, 0.5), (0.02, 0.5), (0.01, 0.25)] {
        run.step(&vec![moved; model.parameters() as usize]);
        velocity = kept * velocity + moved;
        expected -= 0.7 * (moved + 0.5 * velocity);
        assert!(run.weights().iter().all(|weight| (weight - expected).abs() < 1e-7), "{moved}");
    }
}

#[test]
fn no_movement_moves_a_weight_much_further_than_local_steps_could() {
    let model = Model::for_owners(named(&[("h.0.w", &[64, 64])]), Schedule::constant(0.02));
    let local = LocalSteps { rate: 1.0, momentum: 0.0, ..LocalSteps::of(32) };
    let mut run = Run::new(&model.with_local_steps(local).unwrap(), Format::F32);
    run.step(&[1e4; 64 * 64]);
    let all_in_line = 32.0 * 0.02 / 8.0;
    assert!(run.weights().iter().all(|weight| (all_in_line..16.1 * all_in_line).contains(&-weight)));
}
