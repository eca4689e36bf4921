//! The command's options against the courses that seals would have, with no network.

use std::collections::BTreeMap;

use clap::Parser;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmstep_protocol::{
    Amendment, Amendments, Change, Charter, Clauses, Course, Epoch, Halt, Manifest, PeerKey, Samples, Staleness,
};
use swarmstep_tensor::{Codec, Model};

use super::changes::Mistake;
use super::{Changes, Forecast, check_effect, redate};

#[derive(Parser)]
struct Line {
    #[command(flatten)]
    changes: Changes,
}

fn parse(options: &str) -> Changes {
    Line::try_parse_from(["amend"].into_iter().chain(options.split(' '))).unwrap().changes
}

/// A run's newest seal, and all that is signed.
#[derive(Clone)]
struct Run {
    charter: Charter,
    signed: Amendments,
    course: Course,
    epoch: u64,
    closed: u64,
}

impl Run {
    fn new(version: u32) -> Self {
        let charter = Charter {
            name: "tiny".into(),
            model: Model::flat(2, 1.0),
            initial_state: Manifest(Default::default()),
            target: Samples(4),
            rows: None,
            staleness: Staleness::Zero,
            checkpoint_every: 10,
            gradient_limit: 1000.0,
            codec: Codec::F32,
            founder: PeerKey([0; 32]),
            go_on_alone: false,
            clauses: Clauses { version, ..Clauses::default() },
        };
        Self { charter, signed: Amendments::default(), course: Course::default(), epoch: 0, closed: 0 }
    }

    fn forecast(&self) -> Forecast<'_> {
        let (Self { charter, course, .. }, epoch) = (self, Epoch(self.epoch));
        Forecast { charter, list: self.signed.list().into(), run_epoch: epoch, course, epoch, closed: self.closed }
    }

    fn seal(&mut self, epoch: u64, closed: u64) {
        self.course = self.course.next(&self.charter, &self.signed, Epoch(epoch), closed);
        (self.epoch, self.closed) = (epoch, closed);
    }

    /// Makes the next update if one may follow, and gives its rate.
    fn step(&mut self) -> Option<f64> {
        self.course.resumes_at(&self.charter).inspect(|from| self.seal(from.0 - 1, self.closed));
        self.course.halt().is_none().then(|| {
            self.seal(self.epoch + 1, self.closed + 1);
            self.course.settings(&self.charter, self.closed).schedule.rate(self.closed)
        })
    }

    fn steps(&mut self, count: usize) -> Vec<f64> {
        (0..count).filter_map(|_| self.step()).collect()
    }

    /// The whole command, with so many steps between the signature and the delivery. That takes a skip.
    fn amend_late(&mut self, options: &str, delay: usize) -> Result<(), String> {
        let added = parse(options).amendments(&self.forecast()).map_err(|it| it.to_string())?;
        self.steps(delay);
        let (first, list) = (self.signed.list().len(), self.forecast().with(&added).list);
        self.signed = Amendments::new(&list, Default::default());
        // Had it been interrupted here, the same command would only deliver that.
        let again = parse(options).still_to_sign(&self.forecast());
        assert!(again == Ok(Vec::new()) || delay > 0 && again != Err(Mistake::NoChange), "{options}: {again:?}");
        self.seal(self.epoch + 1, self.closed);
        check_effect(&parse(options), &self.charter, &self.course, first..list.len()).map_err(|it| it.to_string())
    }

    fn after(version: u32, commands: &[&str]) -> Self {
        let mut run = Self::new(version);
        commands.iter().for_each(|options| run.amend_late(options, 0).unwrap());
        run
    }

    fn refusal(&mut self, options: &str) -> String {
        self.amend_late(options, 0).unwrap_err()
    }
}

#[test]
fn an_end_that_is_taken_back_lifts_no_earlier_halt() {
    for halt in ["--end --from 10", "--pause --from 10", "--cool-down 6"] {
        let mut run = Run::after(3001, &["--end --from 5000", halt, "--resume --from 5000"]);
        assert_eq!((run.steps(20).len(), run.epoch), (6, 9), "{halt}");
    }
    // Version 3000 signs that as a resume.
    let mut run = Run::after(0, &["--end --from 5000", "--resume --from 5000", "--cool-down 6"]);
    assert_eq!((run.steps(20).last(), run.course.halt(), run.epoch), (Some(&0.0), Some(Halt::Ended), 10));
    assert!(Run::after(3001, &["--pause --from 10"]).refusal("--resume --from 20").contains("no pause or end"));
}

/// Why a run is halted after these commands, once it has skipped to the epoch of a peer that trained apart until its pause.
fn halt_after_a_skip(version: u32, commands: &[&str]) -> Option<Halt> {
    let mut run = Run::after(version, &[&["--pause --from 40"], commands].concat());
    run.steps(20);
    run.seal(39, run.closed);
    run.course.halt()
}

#[test]
fn a_pause_that_was_set_for_later_does_not_undo_an_end() {
    for version in [3001, 3003] {
        assert_eq!(halt_after_a_skip(version, &["--end"]), Some(Halt::Ended));
        assert_eq!(halt_after_a_skip(version, &["--end", "--close"]), Some(Halt::Closed));
    }
    assert_eq!(halt_after_a_skip(3003, &["--end --from 30", "--end", "--close"]), Some(Halt::Closed));
}

#[test]
fn nor_one_that_was_set_for_an_epoch() {
    assert_eq!(halt_after_a_skip(3003, &["--end --from 10"]), Some(Halt::Ended));
    assert_eq!(halt_after_a_skip(3001, &["--upgrade", "--end --from 10"]), Some(Halt::Ended));
    assert_eq!(halt_after_a_skip(3003, &["--withdraw 40", "--end --from 10", "--pause --from 39"]), Some(Halt::Ended));
}

#[test]
fn an_older_run_keeps_its_reading_of_such_a_pause_and_is_given_no_new_one() {
    for version in [0, 3002] {
        assert!(Run::after(version, &["--pause --from 40"]).refusal("--end --from 10").contains("--upgrade"));
        assert!(Run::after(version, &["--end --from 10"]).refusal("--pause --from 40").contains("--upgrade"));
        let halts = [(40, Halt::Paused), (10, Halt::Ended)];
        let list = halts.map(|(from, halt)| Amendment { from: Epoch(from), change: Change::Halt(Some(halt)) });
        let mut run = Run { signed: Amendments::new(&list, Default::default()), ..Run::new(version) };
        run.seal(39, 9);
        assert_eq!(run.course.halt(), Some(Halt::Paused), "what older peers have sealed must keep its meaning");
    }
}

#[test]
fn only_a_resume_lifts_an_end_and_a_halt_for_its_own_epoch_replaces_it() {
    assert_eq!(halt_after_a_skip(3003, &["--end", "--resume"]), Some(Halt::Paused));
    assert!(Run::after(3003, &["--end"]).refusal("--pause").contains("--resume"));
    let mut run = Run::after(3003, &["--end --from 10", "--pause --from 10"]);
    assert_eq!((run.steps(20).len(), run.course.halt()), (7, Some(Halt::Paused)));
    let mut run = Run::after(3003, &["--end --from 5"]);
    assert!(run.amend_late("--pause --from 4", 9).unwrap_err().contains("overtaken"));
    // Version 3000 took an end back by a resume for its epoch, to which a skip may come.
    let mut run = Run::after(0, &["--end --from 50", "--resume --from 50", "--upgrade"]);
    assert!(run.refusal("--end").contains("--withdraw 50"));
}

#[test]
fn what_is_taken_back_or_was_never_named_undoes_no_later_change() {
    for commands in [
        &["--lr 2 --from 10", "--lr 1 --from 10", "--lr 0.125"][..],
        &["--lr 2 --from 10", "--withdraw 10", "--lr 0.125"],
        &["--cool-down 3 --from 10", "--decay none --from 10", "--lr 0.125"],
        &["--decay linear --decay-epochs 1000", "--decay-epochs 15 --from 10", "--final-lr 0.125"],
    ] {
        assert_eq!(Run::after(3001, commands).steps(20).get(19), Some(&0.125), "{commands:?}");
    }
}

/// The rates after a rollback to step 3 of a `schedule`, which has had these `commands` at step 50.
fn rates_after_a_rollback(version: u32, schedule: &str, commands: &[&str]) -> Vec<f64> {
    let mut run = Run::after(version, &[schedule]);
    run.steps(3);
    let checkpoint = run.clone();
    run.steps(47);
    for options in commands {
        run.amend_late(options, 0).unwrap();
        run.steps(10);
    }
    run.course = checkpoint.course;
    run.seal(run.epoch + 1, checkpoint.closed);
    run.steps(10)
}

#[test]
fn the_rate_at_which_a_cool_down_was_called_off_outlasts_a_rollback() {
    let schedule = "--decay linear --decay-epochs 40 --final-lr 0.125";
    assert_eq!(rates_after_a_rollback(3001, schedule, &["--cool-down 1000", "--decay none"]), [0.125; 10]);
}

/// The rate at which a cool-down from 0.5 to 0.25 ends, if `halving` follows it and both are rolled back.
fn halved_final_rate(halving: &str) -> f64 {
    let mut run = Run::after(3001, &["--decay linear --decay-epochs 20 --final-lr 0.5"]);
    let checkpoint = run.clone();
    run.steps(30);
    ["--cool-down 40 --final-lr 0.25", halving].iter().for_each(|options| run.amend_late(options, 0).unwrap());
    assert_eq!(run.steps(50)[49], 0.125);
    run.course = checkpoint.course;
    run.seal(run.epoch + 1, checkpoint.closed);
    run.steps(50)[49]
}

#[test]
fn a_final_rate_that_was_scaled_during_a_cool_down_outlasts_a_rollback() {
    assert_eq!(halved_final_rate("--lr 0.25"), 0.125);
}

#[test]
fn so_does_one_that_was_scaled_for_a_later_epoch() {
    assert_eq!(halved_final_rate("--lr 0.25 --final-lr 0.125 --from 45"), 0.125);
    let (cool_down, later) = ("--cool-down 40 --final-lr 0.25", "--lr 0.25 --from 45");
    assert!(Run::after(3001, &[cool_down]).refusal(later).contains("give --final-lr"));
    for (commands, options) in [
        (&[later][..], cool_down),
        (&["--cool-down 40", later], "--final-lr 0.125"),
        (&[cool_down, "--lr 0.5 --final-lr 0.125 --from 20", later], "--withdraw 20"),
    ] {
        assert!(Run::after(3001, commands).refusal(options).contains("--withdraw 45"), "{options}");
    }
}

#[test]
fn and_one_whose_cool_down_is_to_be_called_off_later() {
    let mut run = Run::after(3001, &["--decay linear --decay-epochs 20 --final-lr 0.5"]);
    let checkpoint = run.clone();
    run.steps(30);
    for options in ["--cool-down 10 --final-lr 0.25", "--decay none --from 500"] {
        run.amend_late(options, 0).unwrap();
    }
    assert_eq!(run.steps(20)[19], 0.25);
    run.course = checkpoint.course;
    run.seal(run.epoch + 1, checkpoint.closed);
    assert_eq!(run.steps(20)[19], 0.25);
}

#[test]
fn a_cool_down_that_is_called_off_after_a_later_rate_has_begun_is_confirmed() {
    let mut run = Run::after(3001, &["--cool-down 1000", "--lr 0.25 --from 10"]);
    run.amend_late("--decay none", 12).unwrap();
    assert_eq!(run.steps(3), [0.25; 3]);
}

#[test]
fn a_cool_downs_final_rate_outlasts_a_rollback_into_the_warm_up() {
    let rates = |version| rates_after_a_rollback(version, "--warmup-epochs 24", &["--cool-down 5 --final-lr 0.5"]);
    assert_eq!(rates(3002), [0.5; 10]);
    assert_eq!(rates(3001), [0.125; 10], "what older peers have sealed must keep its meaning");
}

#[test]
fn a_command_that_is_run_twice_does_not_take_itself_back() {
    for pin in ["--lr 1 --from 8", "--lr 1 --warmup-epochs 0 --from 8"] {
        let mut run = Run::after(3001, &[pin]);
        assert!(run.refusal(pin).contains("has those settings already"));
        run.amend_late("--lr 0.125", 0).unwrap();
        assert_eq!(run.steps(6)[4..], [0.125, 1.0]);
    }
}

#[test]
fn a_value_that_is_named_for_an_epoch_returns_there_though_it_was_in_force_when_it_was_signed() {
    for version in [0, 3001] {
        let mut run = Run::after(version, &["--lr 1 --checkpoint-every 7 --from 6", "--lr 0.25 --from 4"]);
        assert!(run.refusal("--lr 1 --from 6").contains("has those settings already"));
        assert_eq!(run.steps(4), [1.0, 0.25, 0.25, 1.0]);
    }
}

#[test]
fn a_cool_down_that_comes_late_has_all_its_steps() {
    let mut run = Run::new(3001);
    run.amend_late("--cool-down 4", 30).unwrap();
    assert_eq!(run.steps(9), [0.75, 0.5, 0.25, 0.0]);
}

#[test]
fn so_has_one_that_is_planned_during_a_pause() {
    let mut run = Run::after(3001, &["--pause", "--cool-down 4 --from 6", "--resume"]);
    assert_eq!(run.steps(9), [1.0, 1.0, 0.75, 0.5, 0.25, 0.0]);
    let mut run = Run::after(0, &["--pause", "--cool-down 4 --from 9", "--resume"]);
    assert!(run.steps(20).ends_with(&[1.0, 0.75, 0.5, 0.25, 0.0]));
}

#[test]
fn an_end_that_is_taken_back_is_not_counted_down_to() {
    for version in [0, 3001] {
        let run = Run::after(version, &["--end --from 500", "--resume --from 500", "--end --from 900"]);
        assert_eq!(run.course.planned_end(), Some(Epoch(900)));
    }
}

#[test]
fn a_change_that_is_agreed_to_late_is_for_the_epoch_after_that_and_one_that_is_delivered_too_late_is_not_confirmed() {
    let then = Run::after(3001, &["--lr 0.5 --from 10"]);
    let mut now = then.clone();
    now.steps(12);
    let added = redate(&parse("--lr 0.125"), &then.forecast(), &now.forecast()).unwrap();
    assert_eq!(now.forecast().with(&added).settings_at(Epoch(15)).schedule.peak_rate, 0.125);
    assert!(redate(&parse("--lr 0.125 --from 5"), &then.forecast(), &now.forecast()).is_err());
    assert!(then.clone().amend_late("--lr 0.125", 12).unwrap_err().contains("overtaken"));
    assert!(then.clone().amend_late("--withdraw 10", 12).unwrap_err().contains("was in force from epoch 10"));
}

#[test]
fn a_change_that_a_pending_one_would_spoil_or_that_older_peers_would_misread_is_refused() {
    let decaying = "--decay linear --decay-epochs 1000";
    for (version, commands, options, words) in [
        (3001, &[decaying, "--final-lr 0.5 --from 10"], "--lr 0.25", "--withdraw 10"),
        (3001, &[decaying, "--decay-epochs 50 --from 10"], "--decay none", "--withdraw 10"),
        (3001, &[decaying, "--decay none"], "--decay cosine", "needs both"),
        (3001, &[decaying, "--stable-epochs 5"], "--decay cosine", "only a linear"),
        (0, &[decaying, "--decay-epochs 50 --from 10"], "--final-lr 0.5", "--withdraw 10"),
        (0, &["--lr 2 --from 10", "--lr 1 --from 10"], "--lr 0.125", "--withdraw 10"),
        (0, &["--lr 2 --from 10", "--lr 1 --from 10"], "--withdraw 10", "--upgrade"),
        (0, &["--end --from 5000", "--end --from 10"], "--resume --from 5000", "--upgrade"),
    ] {
        let mut run = Run::after(version, commands);
        assert!(run.refusal(options).contains(words), "{options}");
        assert_eq!(run.signed.folder_format() == 6, version == 3001);
    }
    let commands = ["--lr 2 --from 10", "--lr 1 --from 10", "--upgrade", "--withdraw 10", "--lr 0.125"];
    assert_eq!(Run::after(0, &commands).steps(20), [0.125; 20]);
}

#[test]
fn the_loops_keys_can_be_set_once_every_peer_can_read_them() {
    let keys = |run: &Run| {
        let clauses = run.course.charter(&run.charter.clone().into(), run.closed).clauses.clone();
        (clauses.batch_size, clauses.loss_tolerance)
    };
    let mut run = Run::new(3002);
    for options in ["--batch-size 8", "--loss-tolerance 0.05", "--upgrade --batch-size 8"] {
        assert!(run.refusal(options).contains("--upgrade"), "{options}");
    }
    let mut run = Run::after(3002, &["--upgrade", "--batch-size 8 --loss-tolerance 0.05"]);
    run.steps(1);
    assert_eq!((keys(&run), run.signed.folder_format()), ((Some(8), Some(0.05)), 8));
    for options in ["--batch-size 0", "--batch-size 1025", "--loss-tolerance 0", "--loss-tolerance inf"] {
        assert!(run.refusal(options).contains(" must "), "{options}");
    }
    run.amend_late("--any-batch-size", 0).unwrap();
    run.steps(1);
    assert_eq!(keys(&run), (None, Some(0.05)));
}

/// What the guide says of amendments, in its own terms.
#[derive(Clone, Default)]
struct Diary {
    /// By epoch: each option with its value, and the updates before it if it has begun.
    entries: BTreeMap<u64, Vec<Entry>>,
}

type Entry = (&'static str, f64, Option<u64>);

impl Diary {
    fn begin(&mut self, run: &Run) {
        for (.., began) in self.entries.range_mut(..=run.epoch + 1).flat_map(|(_, entries)| entries) {
            began.get_or_insert(run.closed);
        }
    }

    fn rate(values: &BTreeMap<&str, f64>, step: u64) -> f64 {
        let progress = ((step as f64 - values["stable-epochs"]) / values["decay-epochs"]).clamp(0.0, 1.0);
        values["lr"] + (values["final-lr"] - values["lr"]) * progress
    }

    /// Those that are in force, by their options.
    fn values(&self) -> BTreeMap<&str, f64> {
        self.values_if_cool_downs_begin_at(1.0)
    }

    /// Whether a rollback, after which a cool-down begins at another rate, would change the final rate at some epoch.
    fn has_loose_final_rate(&self) -> bool {
        self.entries.keys().any(|&last| {
            let mut then = Self { entries: self.entries.range(..=last).map(|(&at, it)| (at, it.clone())).collect() };
            then.entries.values_mut().flatten().for_each(|entry| entry.2 = Some(0));
            let [one, other] = [1.0, 0.5].map(|share| then.values_if_cool_downs_begin_at(share)["final-lr"]);
            (one - other).abs() > 1e-9
        })
    }

    fn values_if_cool_downs_begin_at(&self, share: f64) -> BTreeMap<&str, f64> {
        let first = [("lr", 1.0), ("stable-epochs", 0.0), ("decay-epochs", 400.0), ("final-lr", 0.0)];
        let mut values = BTreeMap::from_iter(first.into_iter().chain([("target-samples", 4.0), ("pause", 0.0)]));
        for &(option, value, began) in self.entries.values().flatten() {
            let Some(began) = began else { continue };
            match option {
                "lr" => values.extend([("final-lr", values["final-lr"] * value / values["lr"])]),
                "cool-down" => values.extend([
                    ("lr", share * Self::rate(&values, began.max(1))),
                    ("stable-epochs", began as f64),
                    ("decay-epochs", value),
                    ("final-lr", 0.0),
                ]),
                _ => {}
            }
            values.insert(option, value);
        }
        values
    }

    /// The final rate that a `peak` gives `from` an epoch that is about to begin, if it follows a cool-down.
    fn scaled_final_rate(mut self, run: &Run, from: u64, peak: f64) -> Option<f64> {
        self.entries.entry(from).or_default().push(("lr", peak, None));
        self.begin(&Run { epoch: from - 1, closed: run.closed + from - 1 - run.epoch, ..run.clone() });
        let values = self.values();
        Some(values["final-lr"]).filter(|&rate| rate > 0.0 && values.contains_key("cool-down"))
    }

    /// The rate and the target of the next update, if there is one.
    fn next(&self, closed: u64) -> Option<(f64, f64)> {
        let values = self.values();
        (values["pause"] == 0.0).then(|| (Self::rate(&values, closed + 1), values["target-samples"]))
    }

    fn check_steps(&mut self, run: &mut Run, count: usize, story: &str) {
        for _ in 0..count {
            self.begin(run);
            let (expected, epoch, rate) = (self.next(run.closed), run.epoch, run.step());
            let found = rate.map(|rate| (rate, run.course.settings(&run.charter, run.closed).target.0 as f64));
            let agree = |(one, other): ((f64, f64), (f64, f64))| (one.0 - other.0).abs() < 1e-9 && one.1 == other.1;
            assert!(expected.zip(found).map_or(expected == found, agree), "{found:?}, not {expected:?}: {story}");
            assert_eq!(run.epoch, epoch + u64::from(rate.is_some()), "{story}");
        }
        self.begin(run);
    }
}

#[test]
fn random_commands_delays_and_rollbacks_give_the_settings_that_the_guide_says() {
    let (mut confirmed, mut late) = (0, 0);
    for seed in 0..300 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut run, mut diary) = (Run::after(3001, &["--decay linear --decay-epochs 400"]), Diary::default());
        let (mut checkpoint, mut story) = ((run.clone(), diary.clone()), format!("seed {seed}"));
        for turn in 0..20 {
            // No value is named twice, which would take a change back.
            let [rate, count] = [rng.random_range(0.5..2.0), f64::from(401 + 20 * rng.random_range(0..9) + turn)];
            let options = [
                ("lr", rate),
                ("lr", rate),
                ("final-lr", rate / 1000.0),
                ("decay-epochs", count),
                ("stable-epochs", count),
            ];
            let options =
                [&options[..], &[("cool-down", count), ("target-samples", count), ("pause", 1.0), ("withdraw", 0.0)]]
                    .concat();
            let (option, value) = match run.course.halt() {
                Some(_) if rng.random() => ("pause", 0.0),
                _ => options[rng.random_range(0..options.len())],
            };
            let soon = run.epoch + if option == "pause" || run.course.halt().is_some() { 1 } else { 2 };
            let named = (value > 0.0 && rng.random()).then(|| run.epoch + rng.random_range(1..30));
            let withdrawn = diary.entries.range(run.epoch + 2..).next().map_or(0, |(&epoch, _)| epoch);
            let mut words = match option {
                "pause" => (if value == 0.0 { "--resume" } else { "--pause" }).into(),
                "withdraw" => format!("--withdraw {withdrawn}"),
                _ => format!("--{option} {value}"),
            };
            words.extend(named.map(|from| format!(" --from {from}")));
            let delay = if rng.random_ratio(1, 3) { rng.random_range(0..12) } else { 0 };
            story += &format!("; at {} {words}, {delay} late", run.epoch);

            let mut before = run.clone();
            let outcome = run.amend_late(&words, delay);
            if run.signed != before.signed {
                let from = named.unwrap_or(soon);
                let held =
                    (option == "lr" && from <= soon).then(|| diary.clone().scaled_final_rate(&before, from, value));
                diary.check_steps(&mut before, delay, &story);
                if option == "withdraw" {
                    // Their places stay, so that a rollback finds the others.
                    diary.entries.entry(withdrawn).or_default().iter_mut().for_each(|entry| entry.0 = "withdrawn");
                    assert_eq!(outcome.is_ok(), withdrawn > run.epoch, "{story}");
                } else {
                    diary.entries.entry(from).or_default().push((option, value, None));
                    diary.entries.entry(from).or_default().extend(held.flatten().map(|it| ("final-lr", it, None)));
                    diary.begin(&run);
                    if from <= run.epoch + 1 {
                        let shown = match option {
                            "cool-down" => {
                                vec![("decay-epochs", value), ("stable-epochs", run.closed as f64), ("final-lr", 0.0)]
                            }
                            _ => vec![(option, value)],
                        };
                        let holds = shown.iter().all(|(key, value)| diary.values()[key] == *value);
                        assert_eq!(outcome.is_ok(), holds, "{outcome:?}: {story}");
                    }
                }
                *(if outcome.is_ok() { &mut confirmed } else { &mut late }) += 1;
                assert!(!diary.has_loose_final_rate(), "{story}");
            } else if !["pause", "withdraw"].contains(&option) {
                let mut refused = diary.clone();
                refused.entries.entry(named.unwrap_or(soon)).or_default().push((option, value, None));
                assert!(refused.has_loose_final_rate(), "{outcome:?}: {story}");
            }
            diary.check_steps(&mut run, rng.random_range(0..6), &story);
            match rng.random_range(0..8) {
                0 => checkpoint = (run.clone(), diary.clone()),
                1 => {
                    story += &format!("; back to {}", checkpoint.0.epoch);
                    for (epoch, entries) in &mut diary.entries {
                        let earlier = |at: usize| checkpoint.1.entries.get(epoch)?.get(at)?.2;
                        entries.iter_mut().enumerate().for_each(|(at, entry)| entry.2 = earlier(at));
                    }
                    run.course = checkpoint.0.course.clone();
                    run.seal(run.epoch + 1, checkpoint.0.closed);
                }
                _ => {}
            }
            diary.begin(&run);
        }
        diary.check_steps(&mut run, 30, &story);
    }
    assert!(confirmed > 3000 && late > 20, "{confirmed} and {late}");
}
