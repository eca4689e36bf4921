//! Scenarios parse, take overrides, name their mistakes, and enrol the same peers every time.

use std::path::Path;

use super::*;

const TEXT: &str = r#"seed = 1
duration_s = 60
[run]
target_samples = 100
padding_mb = 1
checkpoint_every = 3
[[class]]
name = "open"
count = 6
spare = 2
samples_per_s = 3
[[class]]
name = "nat"
count = 2
samples_per_s = 3
reachable = false
[[event]]
at_s = 5
do = "kill"
"#;

fn parse(text: &str, sets: &[&str]) -> Result<Scenario, String> {
    let sets: Vec<String> = sets.iter().map(|set| set.to_string()).collect();
    Scenario::parse(text, &sets).map_err(|error| error.to_string())
}

#[test]
fn every_shipped_scenario_parses_and_survives_being_written_out() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let files: Vec<_> = folder.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!files.is_empty());
    for file in files.iter().filter(|file| file.extension().is_some_and(|extension| extension == "toml")) {
        let scenario = Scenario::load(file, &[]).unwrap_or_else(|error| panic!("{}: {error}", file.display()));
        assert_eq!(parse(&scenario.to_toml(), &[]), Ok(scenario));
    }
}

#[test]
fn omitted_keys_take_the_published_defaults() {
    let scenario = parse(TEXT, &[]).unwrap();
    let class = &scenario.classes[0];
    assert_eq!((class.batch, class.reachable, class.up_mbit, class.latency_ms), (4, true, None, 0.0));
    assert_eq!(class.exits, Exits { quit: 0.4, kill: 0.3, sleep: 0.3 });
    assert_eq!((scenario.run.staleness, scenario.run.padding_optimizer), (1, PaddingOptimizer::Sgd));
    assert_eq!(scenario.events, [Event::new(5.0, Deed::Kill)]);
}

#[test]
fn overrides_reach_tables_classes_by_name_and_events_by_number() {
    let sets =
        ["seed=9", "run.padding_optimizer=adamw", "class.nat.count=3", "class.0.exits={kill=1}", "event.0.at_s=7.5"];
    let scenario = parse(TEXT, &sets).unwrap();
    assert_eq!((scenario.seed, scenario.run.padding_optimizer), (9, PaddingOptimizer::AdamW));
    assert_eq!((scenario.classes[1].count, scenario.events[0].at_s), (3, 7.5));
    assert_eq!(scenario.classes[0].exits, Exits { quit: 0.0, kill: 1.0, sleep: 0.0 });
}

#[test]
fn a_mistake_in_the_file_is_one_line_that_names_its_line() {
    for (from, to, expected) in [
        ("spare = 2", "spares = 2", "line 10: unknown field `spares`"),
        ("spare = 2", "spare = -2", "line 10: "),
        ("spare = 2", "spare = ", "line 10: "),
        ("spare = 2", "stay_s = nan", "line 10: class.0.stay_s must be"),
        ("spare = 2", "exits = { quit = 0 }", "line 10: class.0.exits must give"),
        ("spare = 2", "reachable = false", "line 10: class.0.reachable must be true"),
        ("target_samples = 100", "target_samples = 0", "line 4: run.target_samples must be at least 1"),
        ("padding_mb = 1", "padding_mb = 1\ncodec = \"int3\"", "line 6: there is no codec `int3`"),
        ("name = \"nat\"", "name = \"open\"", "line 13: class.1.name is taken"),
        ("name = \"nat\"", "name = \"../nat\"", "line 13: class.1.name must be"),
        ("name = \"nat\"", "", "line 12: missing field `name`"),
        ("\"kill\"", "\"maim\"", "line 19: unknown variant `maim`"),
        ("\"kill\"", "\"skew\"", "line 19: event.0.do is skew, which needs by_s"),
        ("\"kill\"", "\"kill\"\nclass = \"dsl\"", "line 20: event.0.class names no class"),
        ("\"kill\"", "\"kill\"\nfactor = 2", "line 20: event.0.factor does not go with do = \"kill\""),
        ("\"kill\"", "\"attack\"", "line 19: event.0.do is attack, which needs how"),
        ("\"kill\"", "\"kill\"\nhow = \"flip\"", "line 20: event.0.how does not go with"),
        ("\"kill\"", "\"attack\"\nhow = \"sybil\"\nshare = 0.5", "line 20: event.0.how runs further peers"),
        ("padding_mb = 1", "padding_mb = 1\nopen = true", "line 6: run.open needs a class with trusted = true"),
        ("\"kill\"", "\"kill\"\nshare = 1.5", "line 20: event.0.share must be"),
        ("\"kill\"", "\"kill\"\nevery_s = 0", "line 20: event.0.every_s must be at least"),
    ] {
        let error = parse(&TEXT.replace(from, to), &[]).unwrap_err();
        assert!(error.starts_with(expected) && !error.contains('\n'), "{to}: {error}");
    }
}

#[test]
fn a_mistake_in_an_override_names_that_override() {
    let sets = ["run.stale=1", "run.staleness=2", "class.dsl.count=1", "event.1.at_s=1", "seed", "seed=x", "seed.a=1"];
    for set in sets.into_iter().chain(["class.0.exits={kil=1}", "runs.staleness=1"]) {
        let error = parse(TEXT, &["duration_s=5", set]).unwrap_err();
        assert!(error.starts_with(&format!("--set {set}: ")), "{error}");
    }
}

#[test]
fn one_peer_alone_need_not_be_reachable() {
    assert!(parse(TEXT, &["class.open.count=0", "class.open.spare=0", "class.nat.count=1"]).is_ok());
    assert!(parse(TEXT, &["class.open.count=0", "class.open.spare=0"]).is_err());
}

#[test]
fn the_invitation_names_four_peers_that_are_online_and_reachable() {
    let peers = parse(TEXT, &[]).unwrap().enrol();
    assert_eq!((peers.len(), &*peers[7].name, &*peers[8].name), (10, "open-7", "nat-0"));
    assert_eq!(peers.iter().filter(|peer| peer.online_at_start).count(), 8);
    let listed: Vec<_> = peers.iter().filter(|peer| peer.bootstrap).collect();
    assert!(listed.len() == 4 && listed.iter().all(|peer| peer.reachable && peer.online_at_start));
}

#[test]
fn speeds_have_the_class_mean_and_depend_on_the_seed_but_not_on_other_classes() {
    let speeds = |set: &str| -> Vec<f64> {
        let peers = parse(TEXT, &["class.nat.count=5000", "class.nat.speed_spread=0.5", set]).unwrap().enrol();
        peers.iter().filter(|peer| peer.class == 1).map(|peer| peer.samples_per_s).collect()
    };
    let mean = speeds("seed=1").iter().sum::<f64>() / 5000.0;
    assert!((mean - 3.0).abs() < 0.1, "{mean}");
    assert_eq!(speeds("seed=1"), speeds("class.open.count=9"));
    assert_ne!(speeds("seed=1"), speeds("seed=2"));
}

#[test]
fn auto_is_what_init_chooses_for_the_size_and_a_width_shapes_the_padding() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/lexicon-400m.toml");
    let large = Scenario::load(&path, &[]).unwrap().run;
    assert_eq!((large.padding_optimizer, &*large.codec.to_string()), (PaddingOptimizer::Muon, "trellis"));
    let model = crate::standin::model_of(&large);
    let padding = || model.tensors().iter().filter(|tensor| tensor.name.starts_with("padding"));
    assert_eq!(padding().map(|tensor| tensor.parameters()).sum::<u64>(), 400_000_000);
    assert_eq!(padding().filter(|tensor| tensor.shape.contains(&1024)).count(), 191);

    let small = Scenario::load(&path, &["run.padding_mb=1".into()]).unwrap().run;
    assert_eq!((small.padding_optimizer, small.codec), (PaddingOptimizer::AdamW, Codec::F32));
    assert!(Scenario::load(&path, &["run.padding_width=16".into()]).is_err());
}
