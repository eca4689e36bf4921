//! The organiser's file: what it means, and that each mistake in it is refused by its line.

use std::collections::HashMap;
use std::fs;

use safetensors::tensor::TensorView;
use safetensors::{Dtype as FileDtype, SafeTensors};
use swarmstep_organiser::{Recipe, RecipeError};
use swarmstep_protocol::Staleness;
use swarmstep_tensor::weights::{self, Slots};
use swarmstep_tensor::{
    Chunk, Decay, Dtype, Fixed, LocalSteps, Lookahead, Moments, Muon, Optimizer, ParameterGroup, Role, Schedule,
};

const SHORTEST: &str = "name = 'test'\nweights = 'first.safetensors'\ntarget_samples = 100\n";

type Entry = (&'static str, FileDtype, Vec<usize>, Vec<u8>);

fn floats(name: &'static str, values: &[f32]) -> Entry {
    (name, FileDtype::F32, vec![values.len()], values.iter().flat_map(|value| value.to_le_bytes()).collect())
}

/// A tied embedding in bfloat16 (1.5 and -2), a layer, and a buffer of each sort.
fn entries() -> Vec<Entry> {
    vec![
        ("embed.weight", FileDtype::BF16, vec![2, 1], vec![0xc0, 0x3f, 0x00, 0xc0]),
        floats("layer.weight", &[0.1, 0.2, 0.3]),
        floats("layer.bias", &[0.4]),
        floats("mask", &[0.0, f32::NEG_INFINITY]),
        ("norm.num_batches_tracked", FileDtype::I64, vec![], 1_234_567i64.to_le_bytes().into()),
        ("seen", FileDtype::BOOL, vec![3], vec![1, 0, 1]),
    ]
}

fn file(entries: &[Entry]) -> Vec<u8> {
    let metadata = [(weights::TIED_KEY, r#"{"head.weight": "embed.weight"}"#), (weights::FIXED_KEY, r#"["mask"]"#)];
    let views = entries
        .iter()
        .map(|(name, dtype, shape, bytes)| (name, TensorView::new(*dtype, shape.clone(), bytes).unwrap()));
    safetensors::serialize(views, Some(HashMap::from(metadata.map(|(key, json)| (key.into(), json.into()))))).unwrap()
}

fn load_with(text: &str, weights: &[u8]) -> Result<Recipe, RecipeError> {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("first.safetensors"), weights).unwrap();
    fs::write(folder.path().join("run.toml"), text).unwrap();
    Recipe::load(&folder.path().join("run.toml"), 0)
}

fn load(more: &str) -> Recipe {
    load_with(&format!("{SHORTEST}{more}"), &file(&entries())).unwrap()
}

fn assert_refused(text: &str, weights: &[u8], line: usize, words: &str) {
    let message = load_with(text, weights).err().unwrap_or_else(|| panic!("accepted: {text}")).to_string();
    assert!(message.contains(&format!("run.toml, line {line}: ")) && message.contains(words), "{text}\n{message}");
    assert_eq!(message.lines().count(), 1, "{message}");
}

fn trained_groups(model: &swarmstep_tensor::Model) -> Vec<ParameterGroup> {
    model.groups().iter().copied().filter(|group| group.optimizer.takes_gradients()).collect()
}

fn exported(recipe: &Recipe, slots: Slots) -> Vec<u8> {
    let mut bytes = Vec::new();
    weights::write(&mut bytes, &recipe.charter.model, &recipe.initial_state, slots, Default::default()).unwrap();
    bytes
}

#[test]
fn staleness_0_gives_pytorchs_adamw_with_the_ties_and_buffers_of_the_weights() {
    let charter = load("staleness = 0").charter;
    let adamw = ParameterGroup { weight_decay: 0.01, ..ParameterGroup::new(Optimizer::AdamW(Moments::default())) };
    assert_eq!((trained_groups(&charter.model), charter.model.schedule()), (vec![adamw], &Schedule::constant(1e-3)));
    assert_eq!((charter.target.0, charter.rows, charter.staleness), (100, None, Staleness::Zero));
    assert_eq!(charter.model.trained_values(), 6);
    assert_eq!(charter.model.aliases()["head.weight"], "embed.weight");
    let fixed = [Fixed::new("mask", &[2], Dtype::F32), Fixed::new("seen", &[3], Dtype::BOOL)];
    assert_eq!(charter.model.fixed(), fixed);
    let averaged = charter.model.averaged().map(|it| (&*it.name, charter.model.groups()[it.group].optimizer));
    assert_eq!(averaged.collect::<Vec<_>>(), [("norm.num_batches_tracked", Optimizer::Average(Dtype::I64))]);
}

#[test]
fn three_lines_give_staleness_1_and_a_warm_up_of_at_most_a_third_of_the_run() {
    assert_eq!(load("").charter.staleness, Staleness::One);
    assert_eq!(load("").charter, load("staleness = 1").charter);
    for (more, epochs) in [
        ("", 100),
        ("schedule = { decay = 'cosine', decay_epochs = 1000 }", 100),
        ("schedule = { decay = 'cosine', decay_epochs = 60 }", 30),
        ("schedule.warmup_epochs = 0", 0),
        ("optimizer.kind = 'sgd'", 0),
    ] {
        assert_eq!(load(more).charter.model.schedule().warmup_steps, epochs, "{more}");
    }
}

#[test]
fn volunteers_whose_links_have_room_get_the_same_run_as_by_naming_f32_and_staleness_0() {
    assert_eq!(load("volunteers.samples_per_s = 0.5").charter, load("staleness = 0\ncodec = 'f32'").charter);
    assert_eq!(load("volunteers.samples_per_s = 0.5\nstaleness = 1").charter, load("").charter);
}

#[test]
fn adamw_looks_ahead_cautiously_at_staleness_1_unless_the_file_says_otherwise() {
    let optimizer = |more| load(more).charter.model.groups()[0].optimizer;
    let ahead = |beta2, steps, cautious| {
        Optimizer::Lookahead(Lookahead { moments: Moments { beta2, ..Moments::default() }, steps, cautious })
    };
    assert_eq!(optimizer("staleness = 1"), ahead(0.9, 1.0, true));
    assert_eq!(optimizer("staleness = 0\noptimizer.lookahead = 0.4"), ahead(0.999, 0.4, false));
    assert_eq!(optimizer("staleness = 0\noptimizer.cautious = true"), ahead(0.999, 0.0, true));
    let plain = "staleness = 1\noptimizer = { betas = [0.9, 0.999], lookahead = 0, cautious = false }";
    assert_eq!(optimizer(plain), Optimizer::AdamW(Moments::default()));
}

#[test]
fn every_setting_reaches_the_charter() {
    let charter = load(
        "rows = 100000\nstaleness = 1\ncheckpoint_every = 7\ngradient_limit = 50\ncodec = 'rot2-4'\nfrozen = ['head.*']
         clip_norm = 2
         outlier_factor = inf
         batch_size = 16
         loss_tolerance = 0.05
         tied = { 'twin.bias' = 'layer.bias' }
         optimizer = { kind = 'lamb', lr = 0.5, betas = [0.8, 0.95], eps = 1e-6, weight_decay = 0.1 }
         schedule = { warmup_epochs = 5, decay = 'cosine', decay_epochs = 90, final_lr = 0.125 }
         group = [{ names = ['twin.*'], weight_decay = 0 }, { names = ['layer.*'], lr = 1 }]",
    )
    .charter;
    assert_eq!((charter.rows, charter.staleness), (Some(100_000), Staleness::One));
    assert_eq!((charter.checkpoint_every, charter.gradient_limit), (7, 50.0));
    assert_eq!(charter.codec.to_string(), "rot2-4");
    assert_eq!(charter.clauses.clip_norm, Some(2.0));
    assert_eq!(charter.clauses.outlier_factor, Some(f64::INFINITY));
    assert_eq!((charter.clauses.batch_size, charter.clauses.loss_tolerance), (Some(16), Some(0.05)));
    let decay = Decay::Cosine { steps: 90, final_share: 0.25 };
    assert_eq!(charter.model.schedule(), &Schedule { peak_rate: 0.5, warmup_steps: 5, decay });
    let optimizer = Optimizer::Lamb(Moments { beta1: 0.8, beta2: 0.95, epsilon: 1e-6 });
    let model = charter.model;
    let trained: Vec<_> = model.trained().iter().map(|tensor| (&*tensor.name, model.groups()[tensor.group])).collect();
    let group = |weight_decay, rate_scale| ParameterGroup { optimizer, weight_decay, rate_scale };
    assert_eq!(trained, [("layer.bias", group(0.0, 1.0)), ("layer.weight", group(0.1, 2.0))]);
    assert_eq!(model.fixed()[0], Fixed::new("embed.weight", &[2, 1], Dtype::BF16));

    let sgd = load("staleness = 0\noptimizer = { kind = 'sgd', momentum = 0.9 }").charter.model;
    assert_eq!(trained_groups(&sgd), [ParameterGroup::new(Optimizer::Sgd { momentum: 0.9 })]);
}

#[test]
fn each_mistake_is_refused_by_its_line() {
    let weights = file(&entries());
    for (more, line, words) in [
        ("stalenes = 1", 4, "unknown field `stalenes`"),
        ("staleness = 2", 4, "`staleness` must be 0 or 1"),
        ("\nrows = 99", 5, "must be distinct"),
        ("checkpoint_every = 0", 4, "at least 1"),
        ("gradient_limit = inf", 4, "above 0"),
        ("clip_norm = 0", 4, "`clip_norm` must be a finite number above 0, or left out"),
        ("outlier_factor = 1", 4, "`outlier_factor` must be 2 or more, or inf"),
        ("outlier_factor = nan", 4, "2 or more"),
        ("clip_norm = -1.0", 4, "above 0"),
        ("clip_norm = nan", 4, "above 0"),
        ("clip_norm = inf", 4, "above 0"),
        ("batch_size = 0", 4, "`batch_size` must be at least 1"),
        ("batch_size = 1000000", 4, "four times `target_samples` at most"),
        ("rows = 1000\nbatch_size = 1001", 5, "no more than `rows`"),
        ("loss_tolerance = 0", 4, "`loss_tolerance` must be a share above 0"),
        ("loss_tolerance = 7", 4, "up to 1"),
        ("loss_tolerance = nan", 4, "above 0"),
        ("codec = 'zip'", 4, "no codec `zip`"),
        ("frozen = [\n'layer.bias',\n'lyer.*']", 6, "\"lyer.*\" matches no tensor"),
        ("frozen = ['*']", 4, "nothing to train"),
        ("[tied]\n'a' = 'b'", 5, "no tensor named \"b\""),
        ("[tied]\n'a' = 'head.weight'", 5, "itself tied"),
        ("[tied]\n'layer.bias' = 'layer.weight'", 5, "different values"),
        ("[optimizer]\nkind = 'adam'", 5, "expected one of `adamw`, `lamb`, `sgd`"),
        ("[optimizer]\nlr = 0.1\nlearning_rate = 0.1", 6, "unknown field"),
        ("[optimizer]\nlr = -1", 5, "above 0"),
        ("[optimizer]\nlr = nan", 5, "above 0"),
        ("[optimizer]\nbetas = [0.9, 1]", 5, "below 1"),
        ("[optimizer]\nmomentum = 0.9", 5, "unless `kind` is \"sgd\""),
        ("[optimizer]\nlookahead = -1", 5, "0 or more"),
        ("[optimizer]\nkind = 'lamb'\nlookahead = 1", 6, "unless `kind` is \"adamw\""),
        ("[optimizer]\nkind = 'sgd'\ncautious = true", 6, "unless `kind` is \"adamw\""),
        ("[schedule]\ndecay = 'cosine'", 5, "with `decay_epochs`"),
        ("[schedule]\ndecay_epochs = 5", 5, "unless `decay`"),
        ("[schedule]\ndecay = 'linear'\ndecay_epochs = 5\nfinal_lr = 1", 7, "between 0 and"),
        ("[[group]]\nnames = []", 5, "at least one"),
        ("[[group]]\nnames = ['mask']", 5, "only tensors that are fixed"),
        ("[[group]]\nnames = ['*']\n[[group]]\nnames = ['*.bias']", 7, "an earlier group"),
    ] {
        assert_refused(&format!("{SHORTEST}{more}"), &weights, line, words);
    }
    assert_refused(&SHORTEST.replace("100", "0"), &weights, 3, "at least 1");
    assert_refused(&SHORTEST.replace("first", "second"), &weights, 2, "cannot read");
}

#[test]
fn weights_that_would_not_survive_exactly_are_refused_by_name() {
    for (entry, words) in [
        (("ids", FileDtype::I64, vec![], 16_777_217i64.to_le_bytes().into()), "\"ids\" holds a value that float32"),
        (("fine", FileDtype::F64, vec![], 0.1f64.to_le_bytes().into()), "\"fine\" holds a value that float32"),
        (floats("broken", &[f32::NAN]), "\"broken\" holds a value that float32"),
        (floats("endless", &[f32::INFINITY]), "\"endless\" holds an infinity"),
        (("tiny", FileDtype::F8_E4M3, vec![1], vec![0]), "\"tiny\" is of the type F8_E4M3"),
    ] {
        assert_refused(SHORTEST, &file(&[entries(), vec![entry]].concat()), 2, words);
    }
    assert_refused(SHORTEST, b"PK\x03\x04 and the rest of a file from torch.save", 2, "not a safetensors file");
}

#[test]
fn the_first_state_is_written_back_with_every_name_and_each_buffer_as_it_came() {
    let bytes = exported(&load(""), Slots::Without);
    let parsed = SafeTensors::deserialize(&bytes).unwrap();
    let widened = |name| (name, FileDtype::F32, vec![2, 1], floats(name, &[1.5, -2.0]).3);
    let expected = [&entries()[1..], &[widened("embed.weight"), widened("head.weight")]].concat();
    assert_eq!(parsed.len(), expected.len());
    for (name, dtype, shape, bytes) in expected {
        assert_eq!(parsed.tensor(name).unwrap(), TensorView::new(dtype, shape, &bytes).unwrap(), "{name}");
    }
}

#[test]
fn an_exported_file_can_be_the_first_weights_of_another_run() {
    let first = load("frozen = ['layer.bias']");
    for slots in [Slots::Without, Slots::With] {
        let second = load_with(SHORTEST, &exported(&first, slots)).unwrap();
        assert_eq!((second.charter.model, &second.initial_state), (first.charter.model.clone(), &first.initial_state));
    }
}

#[test]
fn a_recipe_that_wants_nothing_frozen_is_refused_if_its_weights_fix_what_could_be_trained() {
    let export = exported(&load("frozen = ['layer.bias']"), Slots::Without);
    assert_refused(&format!("{SHORTEST}frozen = []"), &export, 4, "\"layer.bias\"");
}

/// A run's state after these steps of it, from its first.
fn stepped(recipe: &Recipe, steps: u64) -> Vec<Chunk> {
    let model = &recipe.charter.model;
    (1..=steps).fold(recipe.initial_state.clone(), |state, number| {
        let gradient: Vec<f32> = state[0].values().iter().map(|weight| (9.0 * weight).cos()).collect();
        model.step(&state, &model.cut(&gradient), number).unwrap()
    })
}

/// The same as `export --optimizer` writes it, with `steps_key` in its metadata.
fn exported_after(recipe: &Recipe, steps: u64, steps_key: &str) -> Vec<u8> {
    let (mut bytes, metadata) = (Vec::new(), [(steps_key.into(), steps.to_string())].into());
    weights::write(&mut bytes, &recipe.charter.model, &stepped(recipe, steps), Slots::With, metadata).unwrap();
    bytes
}

#[test]
fn a_run_from_a_file_with_the_optimizers_state_can_take_the_very_steps_that_the_first_would_have() {
    for optimizer in ["", "staleness = 0", "optimizer.kind = 'lamb'", "optimizer = { kind = 'sgd', momentum = 0.9 }"] {
        let more = format!("{optimizer}\n[schedule]\nwarmup_epochs = 4\ndecay = 'cosine'\ndecay_epochs = 9\n");
        let first = load(&more);
        let file = exported_after(&first, 3, weights::OPTIMIZER_STEPS_KEY);
        let second = load_with(&format!("{SHORTEST}{more}skip_epochs = 3"), &file).unwrap();
        assert_eq!(stepped(&second, 4), stepped(&first, 7), "{optimizer}");

        let rescheduled = load_with(&format!("{SHORTEST}{more}"), &file).unwrap();
        assert_eq!(rescheduled.initial_state, stepped(&first, 3));
        assert_eq!(rescheduled.charter.model.rate(1), first.charter.model.rate(1));
    }
}

#[test]
fn an_optimizers_state_that_does_not_fit_the_run_is_refused_unless_it_is_reset() {
    let first = load("frozen = ['layer.bias']");
    let (file, uncounted) = (exported_after(&first, 3, "swarmstep.steps"), exported_after(&first, 3, "steps"));
    for (more, file, words) in [
        ("staleness = 0", &file, "needs \"__optimizer__.embed.weight.exp_avg_sq\""),
        ("optimizer.kind = 'sgd'", &file, "does not use"),
        ("optimizer.betas = [0.9, 0.99]", &file, "the betas [0.9, 0.9]"),
        ("", &uncounted, "how many steps"),
    ] {
        assert_refused(&format!("{SHORTEST}{more}"), file, 2, words);
        let reset = load_with(&format!("{SHORTEST}{more}\noptimizer.reset = true"), file).unwrap();
        let slots = &reset.initial_state[1..reset.initial_state.len() - 1];
        assert!(slots.iter().all(|slot| slot.peak() == 0.0) && reset.charter.model.steps_before().optimizer == 0);
    }
    let narrower = load_with(&format!("{SHORTEST}frozen = ['layer.weight']"), &file).unwrap();
    assert_eq!(narrower.charter.model.steps_before().optimizer, 3);
}

#[test]
fn a_state_is_not_reckoned_smaller_than_it_is_if_most_of_it_is_frozen() {
    let charter = load("frozen = ['layer.weight']").charter;
    assert!(charter.state_bytes() >= 4 * charter.model.state_values());
}

#[test]
fn lamb_is_refused_for_a_model_with_which_no_newcomer_could_catch_up() {
    const PARAMETERS: usize = 84_000_000;
    let mut entries = entries();
    entries.push(("wide.weight", FileDtype::BF16, vec![PARAMETERS], vec![0; 2 * PARAMETERS]));
    assert_refused(&format!("{SHORTEST}[optimizer]\nkind = 'lamb'"), &file(&entries), 2, "never catch up");
}

fn with_matrices() -> Vec<u8> {
    let zeros = |name, shape: [usize; 2]| (name, FileDtype::F32, shape.into(), vec![0; 4 * shape[0] * shape[1]]);
    file(&[entries(), vec![zeros("up.weight", [64, 16]), zeros("wpe.weight", [32, 16])]].concat())
}

fn load_muon(before: &str, after: &str) -> swarmstep_tensor::Model {
    let text = format!("{SHORTEST}{before}\n[optimizer]\nkind = 'muon'\n{after}");
    load_with(&text, &with_matrices()).unwrap().charter.model
}

fn group_of(model: &swarmstep_tensor::Model, name: &str) -> ParameterGroup {
    model.groups()[model.tensors().iter().find(|tensor| tensor.name == name).unwrap().group]
}

#[test]
fn muon_takes_the_matrices_and_adam_the_rest_and_a_state_is_the_weights() {
    let model = load_muon("codec = 'fitted'\nstaleness = 0", "");
    let groups = ["up.weight", "wpe.weight", "layer.bias"].map(|name| group_of(&model, name));
    assert_eq!(groups, [Role::MATRIX, Role::Table, Role::Vector].map(Role::group));
    assert_eq!((&*model.tensors()[0].name, model.schedule().peak_rate), ("up.weight", Muon::DEFAULT_RATE));
    assert_eq!((model.state_values(), model.averaged().count()), (model.parameters() + model.fixed_values(), 1));
    let lookahead = |keys| group_of(&load_muon(keys, ""), "up.weight").optimizer.feedback().unwrap().lookahead;
    assert_eq!(["staleness = 0", "staleness = 1", "codec = 'trellis'"].map(lookahead), [0.0, 1.0, 4.0]);
}

#[test]
fn muons_keys_and_groups_overrule_its_defaults() {
    let keys = "lr = 0.5\nadam_lr = 0.25\nmomentum = 0.7\nbetas = [0.1, 0.2]\nweight_decay = 0.3\nlookahead = 2\n";
    let model = load_muon("", keys);
    let (matrix, bias) = (group_of(&model, "up.weight"), group_of(&model, "layer.bias"));
    assert_eq!([matrix.rate_scale, matrix.weight_decay, bias.rate_scale, bias.weight_decay], [1.0, 0.3, 0.5, 0.0]);
    assert!(
        matches!(matrix.optimizer, Optimizer::Muon(it) if [it.momentum, it.nesterov] == [0.7; 2] && it.feedback.lookahead == 2.0)
    );
    assert!(matches!(bias.optimizer, Optimizer::OwnersAdam(it) if it.moments.beta2 == 0.2));

    let groups =
        "[[group]]\nnames = ['up.*']\nrule = 'adam'\n[[group]]\nnames = ['wpe.*']\nrule = 'muon_transposed'\nlr = 1";
    let model = load_muon("", &format!("{keys}{groups}"));
    let turned = group_of(&model, "wpe.weight");
    assert_eq!((group_of(&model, "up.weight"), turned.rate_scale), (bias, 2.0));
    assert!(matches!(turned.optimizer, Optimizer::Muon(it) if it.transposed));
}

#[test]
fn mistakes_with_muon_are_refused_by_their_lines() {
    for (more, line, words) in [
        ("codec = 'fitted'", 4, "unless `kind` is \"muon\""),
        ("[optimizer]\nadam_lr = 0.1", 5, "unless `kind` is \"muon\""),
        ("[[group]]\nnames = ['up.*']\nrule = 'muon'", 6, "unless `kind` is \"muon\""),
        ("[optimizer]\nkind = 'muon'\nadam_lr = 0", 6, "above 0"),
        ("[optimizer]\nkind = 'muon'\nlookahead = 101", 6, "at most 100"),
        ("[optimizer]\nkind = 'muon'\n[[group]]\nnames = ['*.bias']\nrule = 'muon'", 8, "needs a matrix"),
        ("[optimizer]\nkind = 'muon'\n[[group]]\nnames = ['*.weight']\nlr = 0.1", 8, "no one `lr` suits both"),
        ("[volunteers]\nmonthly_gb = 0", 5, "between"),
        ("[volunteers]\nsamples_per_s = nan", 5, "between"),
    ] {
        assert_refused(&format!("{SHORTEST}{more}"), &with_matrices(), line, words);
    }
}

#[test]
fn a_rate_that_would_decay_the_weights_to_nothing_is_refused_by_its_own_line() {
    let refused =
        |more: &str, line, words| assert_refused(&format!("{SHORTEST}{more}"), &file(&entries()), line, words);
    refused("[optimizer]\nlr = 3e4\nweight_decay = 0.1", 5, "`lr` is too large");
    refused(
        "[optimizer]\nkind = 'muon'\nlr = 0.02\n[[group]]\nnames = ['layer.*']\nweight_decay = 1e4",
        9,
        "`weight_decay` is too large",
    );
    refused("[optimizer]\nlr = 3e-4\n[[group]]\nnames = ['layer.*']\nlr = 3e4", 8, "`lr` is too large");
}

#[test]
fn a_job_needs_the_python_package() {
    assert_refused(&format!("{SHORTEST}[job]\nscript = 'train.py'"), &file(&entries()), 5, "pip install");
}

#[test]
fn older_releases_are_told_that_a_charter_with_muon_is_of_a_newer_format() {
    let needs = |kind| {
        let text = format!("{SHORTEST}steward = false\n[optimizer]\nkind = '{kind}'");
        let mut charter = load_with(&text, &file(&entries()[..4])).unwrap().charter;
        let with_version = charter.folder_format();
        charter.clauses.version = 0;
        (with_version, charter.folder_format())
    };
    assert_eq!(["adamw", "muon"].map(needs), [(8, 3), (8, 5)]);
}

#[test]
fn every_export_of_a_run_with_a_frozen_base_begins_a_run_with_that_base() {
    let record = br#"{"source": "some/base", "sha256": "00"}"#;
    let base = ("__unsaved__.__base__", FileDtype::U8, vec![record.len()], record.into());
    let first = load_with(SHORTEST, &file(&[entries(), vec![base.clone()]].concat())).unwrap();
    for slots in [Slots::Without, Slots::WithoutAliases, Slots::WithoutFixed, Slots::With] {
        assert_eq!(load_with(SHORTEST, &exported(&first, slots)).unwrap().charter, first.charter, "{slots:?}");
    }
    assert_refused(SHORTEST, &exported(&load(""), Slots::WithoutFixed), 2, "lack \"mask\"");

    let adapter = [floats("layer.weight", &[0.1]), base];
    let views = adapter.iter().map(|it| (it.0, TensorView::new(it.1, it.2.clone(), &it.3).unwrap()));
    let metadata = HashMap::from([(weights::FIXED_KEY.into(), "[]".into())]);
    let first = load_with(SHORTEST, &safetensors::serialize(views, Some(metadata)).unwrap()).unwrap();
    assert_eq!(load_with(SHORTEST, &exported(&first, Slots::WithoutFixed)).unwrap().charter, first.charter);
}

#[test]
fn local_steps_keep_each_tensors_rule_and_bring_defaults_of_their_own() {
    let text = format!("{SHORTEST}local_steps = 32\nclip_norm = 1\n[optimizer]\nkind = 'muon'\nouter_lr = 0.5");
    let (charter, plain) = (load_with(&text, &with_matrices()).unwrap().charter, load_muon("", ""));
    assert_eq!(charter.model.local_steps(), Some(LocalSteps { rate: 0.5, ..LocalSteps::of(32) }));
    assert_eq!((charter.staleness, charter.model.schedule().warmup_steps), (Staleness::Zero, 4));
    assert!(LocalSteps::bears(charter.codec) && charter.update_clip_norm().is_none());
    for tensor in plain.trained() {
        let [ours, usual] = [&charter.model, &plain].map(|model| group_of(model, &tensor.name));
        assert_eq!((Role::shown_by(ours, tensor), ours.rate_scale), (Role::shown_by(usual, tensor), usual.rate_scale));
    }
    let adamw = load("local_steps = 8").charter.model;
    assert!(adamw.local_steps().is_some() && adamw.state_values() == adamw.parameters() + adamw.fixed_values());
}

#[test]
fn an_open_run_is_refused_where_nothing_would_bound_a_stranger() {
    use swarmstep_protocol::{Change, Samples};
    let (plain, open) = (file(&entries()[..4]), |more: &str| format!("{SHORTEST}open = true\n{more}"));
    assert_refused(&open("local_steps = 8"), &plain, 4, "`local_steps`");
    assert_refused(&open("rows = 1000"), &plain, 4, "16 times");
    assert_refused(&open(""), &file(&entries()), 4, "averaged");
    assert!(!load("open = false").charter.is_open());
    let charter = load_with(&open("rows = 3200"), &plain).unwrap().charter;
    assert!(charter.is_open());
    assert_eq!([200, 201].map(|target| Change::Target(Samples(target)).check(&charter).is_ok()), [true, false]);
}

#[test]
fn what_cannot_be_had_with_local_steps_is_refused_by_its_line() {
    for (more, line, words) in [
        ("local_steps = 1", 4, "between 2 and"),
        ("local_steps = 64", 3, "the samples of a whole epoch"),
        ("local_steps = 8\nbatch_size = 16", 3, "the samples of a whole epoch"),
        ("local_steps = 8\nstaleness = 1", 5, "0 with `local_steps`"),
        ("local_steps = 8\ncodec = 'rot2-1'", 5, "two bits or more"),
        ("local_steps = 8\ncodec = 'factored'\noptimizer.kind = 'muon'", 5, "two bits or more"),
        ("local_steps = 8\noptimizer.kind = 'lamb'", 4, "unless `kind` is"),
        ("local_steps = 8\noptimizer.kind = 'sgd'", 4, "unless `kind` is"),
        ("local_steps = 8\noptimizer.lookahead = 1", 5, "left out with"),
        ("local_steps = 8\noptimizer.cautious = true", 5, "left out with"),
        ("local_steps = 8\noptimizer.outer_lr = 0", 5, "above 0"),
        ("local_steps = 8\noptimizer.outer_momentum = 1", 5, "below 1"),
        ("local_steps = 8\naveraged = ['seen']", 5, "moves once an epoch"),
        ("optimizer.outer_lr = 1", 4, "unless the run has `local_steps`"),
    ] {
        assert_refused(&format!("{SHORTEST}{more}"), &file(&entries()), line, words);
    }
}
