//! What `init` says that a run will cost its volunteers, and what would cost them less.

use std::fmt::Display;
use std::io::{self, Write};

use bytesize::ByteSize;
use swarmstep_organiser::{
    MAX_DAILY_WRITES, MOST_LOCAL_TRAINERS, USUAL_OWNERS, Volunteers, Way, codec_for, codecs_to_consider, inner_bytes,
    local_steps_for, memory_bytes, recommends_owners, with_owners,
};
use swarmstep_protocol::Charter;
use swarmstep_tensor::Muon;

/// A need of so much more memory is worth a warning.
const NOTABLE_BYTES: u64 = 100_000_000;

fn size(bytes: u64) -> impl Display {
    ByteSize(bytes).display().si()
}

fn daily_writes(charter: &Charter, volunteers: &Volunteers) -> u64 {
    volunteers.estimate(charter).daily_writes(charter.checkpoint_every.min(charter.longest_journal()))
}

pub(super) fn describe(
    out: &mut impl Write,
    charter: &Charter,
    volunteers: &Volunteers,
    is_fine_tuning: bool,
) -> io::Result<()> {
    writeln!(out, "\nOn a typical mix of home links (25% fibre, 55% cable, 20% DSL), expect roughly:")?;
    estimate(out, charter, volunteers)?;
    let own = volunteers.estimate(charter);
    if let Some(budget) = volunteers.monthly_bytes.filter(|&it| volunteers.monthly(&own, own.mean_bytes()) > it) {
        writeln!(
            out,
            "THIS RUN IS OVER `monthly_gb`, which allows {} a month. See below for what fits.",
            size(budget)
        )?;
    }
    writeln!(out, "Tell your volunteers. They can set caps with --max-upload and --max-monthly.")?;
    worth(out, charter, volunteers)?;
    let [one, four, many] = [1, 4, USUAL_OWNERS].map(|owners| memory_bytes(charter, owners));
    if one - many > NOTABLE_BYTES {
        let (one, four) = (size(one), size(four));
        writeln!(
            out,
            "Note: peers that can be dialled share the optimizer's state, so with few of them each needs more"
        )?;
        writeln!(out, "memory: {four} if there are four, and {one} for one alone, as the first peer is at the start.")?;
    }
    if daily_writes(charter, volunteers) > MAX_DAILY_WRITES {
        let most = size(MAX_DAILY_WRITES);
        writeln!(
            out,
            "Note: writing over {most} a day wears an SSD out early. A larger `target_samples` writes less."
        )?;
    }
    let other = (!charter.model.steps_at_owners() && recommends_owners(&charter.model)).then(|| {
        let model = with_owners(&charter.model);
        let other = Charter { codec: codec_for(&model), model, ..charter.clone() };
        Charter { checkpoint_every: swarmstep_organiser::checkpoint_interval(&volunteers.estimate(&other)), ..other }
    });
    if let Some(other) = &other {
        writeln!(
            out,
            "\nFor a model of this size, `kind = \"muon\"` under [optimizer] is recommended. With it, expect:"
        )?;
        estimate(out, other, volunteers)?;
        if is_fine_tuning {
            writeln!(
                out,
                "To fine-tune with it, set `lr = {}`, and leave out `codec` and `checkpoint_every`.",
                Muon::FINE_TUNING_RATE
            )?;
            writeln!(out, "It saves traffic, but has had only a short trial on trained weights.")?;
        } else {
            writeln!(out, "In a small trial from scratch it learnt about as much in an epoch as AdamW did.")?;
            writeln!(out, "It has rates of its own, so leave out `lr`, as well as `codec` and `checkpoint_every`.")?;
        }
    }
    let has_advised = local_steps(out, charter, other.as_ref().unwrap_or(charter), volunteers)?;
    if let Some(budget) = volunteers.monthly_bytes.filter(|_| !has_advised) {
        writeln!(out, "\nTo keep the mean volunteer within {} a month, {}:", size(budget), hours(volunteers))?;
        for codec in codecs_to_consider(&charter.model).into_iter().filter(|&codec| codec != charter.codec) {
            fit(out, &format!("codec {codec}"), &Charter { codec, ..charter.clone() }, volunteers)?;
        }
        other.iter().try_for_each(|other| fit(out, "kind muon", other, volunteers))?;
        fit(out, "this run", charter, volunteers)?;
    }
    Ok(())
}

/// Says what the run's codec and staleness cost in learning, and what the other choices would come to.
fn worth(out: &mut impl Write, charter: &Charter, volunteers: &Volunteers) -> io::Result<()> {
    let ways = Way::all(&charter.model, charter.target, volunteers);
    let is_own = |way: &&Way| (way.codec, way.staleness) == (charter.codec, charter.staleness);
    let Some(own) = ways.iter().find(is_own) else { return Ok(()) };
    writeln!(
        out,
        "\nWith the codec {} and staleness {}, an epoch teaches about {:.0}% of what one machine's step on the same \
         samples does.\nThat is from trials on small models (docs/training.md).",
        own.codec,
        own.staleness.epochs(),
        100.0 * own.worth
    )?;
    if volunteers.samples_per_s.is_none() {
        return writeln!(out, "Give `samples_per_s` under [volunteers], to have the quickest choice made for you.");
    }
    writeln!(out, "The hours to a given loss, over this run's:")?;
    for both in ways.chunk_by(|one, other| one.codec == other.codec) {
        let cell = |way: &Way| {
            let (times, staleness) = (way.time_a_step().div_duration_f64(own.time_a_step()), way.staleness.epochs());
            format!("{times:.2} at staleness {staleness}{}", if way.is_affordable(volunteers) { "" } else { " (*)" })
        };
        writeln!(out, "  {:12} {}", both[0].codec, Vec::from_iter(both.iter().map(cell)).join(", "))?;
    }
    match ways.iter().all(|way| way.is_affordable(volunteers)) {
        true => Ok(()),
        false if volunteers.monthly_bytes.is_none() => writeln!(out, "  (*) wears the holders' disks"),
        false => writeln!(out, "  (*) needs more traffic than volunteers can give, or wears their disks"),
    }
}

/// Says whether they would help the `best` run that has none, and gives whether it has recommended them.
fn local_steps(out: &mut impl Write, charter: &Charter, best: &Charter, volunteers: &Volunteers) -> io::Result<bool> {
    let (has_them, run) = (charter.model.local_steps().is_some(), local_steps_for(best, volunteers));
    let few = format!("up to {MOST_LOCAL_TRAINERS} trainers");
    if let Some(trainers) = volunteers.trainers.filter(|&trainers| trainers > MOST_LOCAL_TRAINERS) {
        if has_them || run.is_some() {
            writeln!(out, "\nNote: local steps suit {few}. With {trainers} they learn far less from each sample, and")?;
            writeln!(out, "from about 32 no more than a larger `target_samples` does on the same traffic.")?;
        }
        return Ok(false);
    }
    let Some(run) = run else {
        let may_need_them = volunteers.monthly_bytes.is_some() || recommends_owners(&charter.model);
        if !has_them && may_need_them && volunteers.samples_per_s.is_none() {
            writeln!(out, "\nWith {few}, `local_steps` saves most of that traffic. To be told how many, give")?;
            writeln!(out, "`samples_per_s`, `monthly_gb`, `hours_per_day` and `trainers` under [volunteers].")?;
        }
        return Ok(false);
    };
    let (steps, target) = (run.target.0 / best.target.0, run.target.0);
    writeln!(out, "\nFor these caps and links, local steps are recommended, with {few}.")?;
    writeln!(out, "With `local_steps = {steps}` and `target_samples = {target}`, expect:")?;
    estimate(out, &run, volunteers)?;
    if volunteers.least_computing_s(&run) > volunteers.samples_per_s.map_or(0.0, |speed| target as f64 / speed) {
        writeln!(out, "That is still over `monthly_gb`. A larger `target_samples` moves less.")?;
    }
    writeln!(
        out,
        "Divide the epochs under [schedule] by {steps}. Leave out `staleness`, `codec` and `checkpoint_every`."
    )?;
    writeln!(
        out,
        "They need `kind` to be \"muon\" or \"adamw\", and these figures are Muon's. See docs/local-steps.md."
    )?;
    Ok(true)
}

fn hours(volunteers: &Volunteers) -> String {
    volunteers.hours_per_day.map_or("if always on".into(), |hours| format!("at {hours} hours a day"))
}

fn estimate(out: &mut impl Write, charter: &Charter, volunteers: &Volunteers) -> io::Result<()> {
    let estimate = volunteers.estimate(charter);
    let (own, mean, epoch_s) = (estimate.own_bytes, estimate.mean_bytes(), estimate.epoch.as_secs_f64());
    let monthly = |bytes| size(volunteers.monthly(&estimate, bytes));
    let (own_monthly, mean_monthly, hours) = (monthly(own), monthly(mean), hours(volunteers));
    let (state, own, mean) = (size(estimate.state_bytes), size(own), size(mean));
    let memory = size(memory_bytes(charter, USUAL_OWNERS));
    let (writes, every) = (size(daily_writes(charter, volunteers)), charter.checkpoint_every);
    let every = if every == 1 { "epoch".into() } else { format!("{every} epochs") };
    let computing = match charter.staleness.epochs() {
        _ if volunteers.samples_per_s.is_some() => "with the time that volunteers need to compute its samples",
        0 => "plus the time that volunteers need to compute its samples",
        _ => "unless volunteers need longer to compute its samples",
    };
    writeln!(
        out,
        "  an epoch every {epoch_s:.0} s, {computing}
  {state} for a volunteer to download on joining
  {memory} of memory for the busiest peers, on top of what training the model takes
  {mean} an epoch, up and down together, for the mean volunteer: at least {own} for a trainer, far more on fibre
  {mean_monthly} a month at that pace {hours} (at least {own_monthly}), and less if epochs are slower
  {writes} a day written to the disks that hold the checkpoints, which are made every {every}"
    )?;
    if volunteers.hours_per_day.is_some_and(|hours| hours < 24.0) {
        writeln!(out, "  the month counts fetching the state once a day, and serving it once")?;
    }
    if charter.model.local_steps().is_some() {
        let trainers = volunteers.trainers.unwrap_or(MOST_LOCAL_TRAINERS);
        writeln!(
            out,
            "  {} a month for the best connected of {trainers} trainers",
            monthly(estimate.busiest_bytes(trainers))
        )?;
        writeln!(out, "  {} more on each trainer's card than without local steps", size(inner_bytes(&charter.model)))?;
    }
    match volunteers.computing_share(charter) {
        Some(share) => writeln!(out, "  trainers compute for {:.0}% of their time", 100.0 * share),
        None => Ok(()),
    }
}

/// One line on the target with which a run keeps within the volunteers' monthly traffic.
fn fit(out: &mut impl Write, name: &str, charter: &Charter, volunteers: &Volunteers) -> io::Result<()> {
    let least_s = volunteers.least_computing_s(charter);
    write!(out, "  {name:13} {} an epoch: ", size(volunteers.estimate(charter).mean_bytes()))?;
    match volunteers.samples_per_s.map(|speed| (speed * least_s).ceil() as u64) {
        _ if least_s.is_infinite() => writeln!(out, "cannot fit, since fetching the state takes it all"),
        _ if least_s == 0.0 => writeln!(out, "fits with any target"),
        Some(target) if target <= charter.target.0 => {
            writeln!(out, "fits, and would down to target_samples = {target}")
        }
        Some(target) => writeln!(out, "needs target_samples = {target} or more, for an epoch every {least_s:.0} s"),
        None => writeln!(out, "needs a target of what all volunteers together compute in {least_s:.0} s"),
    }
}

#[cfg(test)]
mod tests {
    use swarmstep_protocol::{PeerKey, Samples};
    use swarmstep_tensor::{Model, Moments, Optimizer, ParameterGroup, Schedule, Tensor};

    use super::*;

    fn adamw(matrices: usize) -> Model {
        let tensors = (0..matrices).map(|at| Tensor::new(at.to_string(), &[4096, 1024], 0)).collect();
        Model::new(tensors, vec![ParameterGroup::new(Optimizer::AdamW(Moments::default()))], Schedule::constant(1e-3))
    }

    fn said(model: Model, checkpoint_every: u64, volunteers: Volunteers) -> String {
        said_of(model, checkpoint_every, volunteers, false)
    }

    fn said_of(model: Model, checkpoint_every: u64, volunteers: Volunteers, is_fine_tuning: bool) -> String {
        let (name, initial_state, staleness, clauses) = Default::default();
        let charter = Charter {
            name,
            codec: codec_for(&model),
            model,
            initial_state,
            target: Samples(32_768),
            rows: None,
            staleness,
            checkpoint_every,
            gradient_limit: 1.0,
            founder: PeerKey([0; 32]),
            go_on_alone: false,
            clauses,
        };
        let mut out = Vec::new();
        describe(&mut out, &charter, &volunteers, is_fine_tuning).unwrap();
        String::from_utf8(out).unwrap()
    }

    #[test]
    fn muon_is_recommended_for_a_large_model_with_both_estimates() {
        let large = said(adamw(95), 10, Volunteers::default());
        let (own, muon) = large.split_once("`kind = \"muon\"`").unwrap();
        assert!(own.contains("4.8 GB for a volunteer") && own.contains("wears an SSD"), "{own}");
        assert!(muon.contains("1.6 GB for a volunteer") && muon.contains("an epoch every"), "{muon}");
        assert!(!said(adamw(2), 10, Volunteers::default()).contains("muon"));
    }

    #[test]
    fn the_rates_for_training_from_scratch_are_not_advised_for_trained_weights() {
        let [random, trained] = [false, true].map(|it| said_of(adamw(95), 10, Volunteers::default(), it));
        assert!(random.contains("leave out `lr`"), "{random}");
        assert!(!trained.contains("leave out `lr`") && trained.contains("set `lr = 0.002`"), "{trained}");
    }

    #[test]
    fn a_large_run_with_muon_warns_of_the_memory_of_few_owners() {
        let text = said(with_owners(&adamw(95)), 100, Volunteers::default());
        assert!(text.contains("GB for one alone") && !text.contains("recommended") && !text.contains("SSD"), "{text}");
    }

    #[test]
    fn a_run_of_muon_is_told_what_its_codec_costs_and_what_others_would() {
        let with =
            |samples_per_s| said(with_owners(&adamw(95)), 100, Volunteers { samples_per_s, ..Default::default() });
        let (unknown, slow) = (with(None), with(Some(100.0)));
        assert!(unknown.contains("codec trellis and staleness 1, an epoch teaches about 45%"), "{unknown}");
        assert!(unknown.contains("Give `samples_per_s`") && !unknown.contains("hours to"), "{unknown}");
        assert!(slow.contains("trellis      0.97 at staleness 0, 1.00 at staleness 1\n"), "{slow}");
        assert!(slow.contains("int8         0."), "{slow}");
    }

    #[test]
    fn so_is_a_run_of_adamw() {
        let text = said(adamw(1), 10, Volunteers { samples_per_s: Some(100.0), ..Default::default() });
        assert!(text.contains("codec f32 and staleness 1, an epoch teaches about 75%"), "{text}");
        assert!(text.contains("f32          0.76 at staleness 0, 1.00 at staleness 1"), "{text}");
    }

    #[test]
    fn local_steps_are_recommended_only_to_a_small_swarm_whose_caps_or_links_call_for_them() {
        let with = |monthly_gb: Option<u64>, samples_per_s, trainers| {
            let monthly_bytes = monthly_gb.map(|gb| gb * 10_u64.pow(9));
            let volunteers = Volunteers {
                monthly_bytes,
                samples_per_s: Some(samples_per_s),
                trainers: Some(trainers),
                hours_per_day: Some(4.0),
            };
            said(with_owners(&adamw(95)), 100, volunteers)
        };
        let capped = with(Some(1000), 1500.0, 12);
        assert!(capped.contains("`local_steps = 32` and `target_samples = 1048576`"), "{capped}");
        assert!(capped.contains("THIS RUN IS OVER") && !with(Some(1000), 10.0, 12).contains("IS OVER"), "{capped}");
        assert!(!with(None, 1500.0, 12).contains("volunteers can give"));
        assert!(!capped.contains("needs target_samples") && !capped.contains("still over"), "{capped}");
        assert!(with(Some(250), 1500.0, 12).contains("`local_steps = 64`"));
        assert!(with(Some(100), 1500.0, 12).contains("still over"));
        assert!(with(None, 10_000.0, 12).contains("are recommended"));
        assert!(!with(None, 1500.0, 12).contains("local_steps") && !with(Some(1000), 10.0, 12).contains("local_steps"));
        let crowd = with(Some(1000), 1500.0, 100);
        assert!(!crowd.contains("are recommended") && crowd.contains("With 100 they learn far less"), "{crowd}");
    }

    #[test]
    fn a_monthly_budget_gives_the_target_that_fits() {
        // With rot2-4 the mean volunteer moves 610 MB an epoch, so 1 TB lasts for an epoch every 1,581.6 s.
        let with = |samples_per_s| {
            said(
                adamw(95),
                10,
                Volunteers {
                    monthly_bytes: Some(10_u64.pow(12)),
                    samples_per_s,
                    trainers: Some(800),
                    hours_per_day: None,
                },
            )
        };
        assert!(with(None).ends_with("compute in 1582 s\n"), "{}", with(None));
        assert!(with(Some(100.0)).contains("needs target_samples = 1581"));
        assert!(with(Some(10.0)).contains("fits, and would down to target_samples = 1581"));
    }
}
