//! Hosts plan alike and evenly, and what is left of their logs is read for what it is.

use std::fs;
use std::time::Duration;

use super::log::{self, Heading, Item, Life, Writer};
use super::testimony::Testimony;
use super::*;
use crate::director::{Order, Output};
use crate::record::{Entry, Exit, Line};
use crate::report::FaultKind;
use crate::scenario::Scenario;

const OPEN_LEXICON: &str = include_str!("../../../../scenarios/open-lexicon.toml");
const SMALL: &str = "seed = 1\nduration_s = 100\n[run]\ntarget_samples = 64\npadding_mb = 0\ncheckpoint_every = 2\n\
                     [[class]]\nname = \"p\"\ncount = 2\nspare = 2\nsamples_per_s = 1\n\
                     [[event]]\nat_s = 20\ndo = \"join\"\ncount = 2\n";

fn terms(scenario: &str, hosts: usize) -> Terms {
    let scenario = Scenario::parse(scenario, &[]).unwrap();
    Terms { scenario, hosts: vec!["localhost".into(); hosts], start_at_s: 1000, lead_s: 10 }
}

fn life(plan: &Plan, life: usize, items: Vec<Item>) -> Life {
    Life { heading: Heading { terms: plan.terms.clone(), fingerprint: plan.fingerprint(), place: 0, life }, items }
}

fn line(t: f64, peer: &str, entry: Entry) -> Line {
    Line { t, entry, peer: Some(peer.into()) }
}

fn offline(t: f64, peer: &str, how: Exit) -> Line {
    line(t, peer, Entry::Offline { how })
}

#[test]
fn every_host_starts_with_its_share_of_fibre_and_stays_near_its_share_of_peers() {
    let plan = Plan::new(terms(OPEN_LEXICON, 100)).unwrap();
    for place in 0..100 {
        let starters: Vec<_> = plan.share(place).filter(|peer| peer.online_at_start).collect();
        assert_eq!(starters.len(), 8);
        assert_eq!(starters.iter().filter(|peer| peer.name.starts_with("fibre")).count(), 2);
    }
    let mut online = [0; 100];
    for (_, output) in &plan.schedule.cues {
        if let Output::Order(peer, order) = output
            && let Some(is_online) = order.leaves_online()
        {
            let online = &mut online[plan.places[*peer].unwrap()];
            *online += if is_online { 1 } else { -1 };
            assert!(*online <= 10);
        }
    }
    assert!(plan.places.iter().flatten().count() > 830, "there was churn");
}

#[test]
fn events_count_from_the_lead_and_keys_differ_between_runs() {
    let plan = Plan::new(terms(SMALL, 2)).unwrap();
    let starts = plan.schedule.cues.iter().filter(|(_, output)| matches!(output, Output::Order(_, Order::Start(_))));
    assert_eq!(starts.map(|(at, _)| at.as_secs()).collect::<Vec<_>>(), [0, 0, 30, 30]);
    assert_eq!(plan.schedule.end, Duration::from_secs(110));
    let later = Plan::new(Terms { start_at_s: 2000, ..terms(SMALL, 2) }).unwrap();
    assert_eq!(plan.fingerprint(), later.fingerprint());
    assert_ne!(plan.secret("p-0"), later.secret("p-0"));
}

#[test]
fn an_event_that_must_watch_the_peers_is_refused() {
    for (key, value) in [("pick", "busiest"), ("pick", "decider"), ("pick", "holder"), ("during", "averaging")] {
        let scenario = format!("{SMALL}[[event]]\nat_s = 1\ndo = \"kill\"\n{key} = \"{value}\"\n");
        let refusal = Plan::new(terms(&scenario, 2)).unwrap_err().to_string();
        assert!(refusal.contains("event 1") && refusal.contains(key), "{refusal}");
    }
}

#[test]
fn a_log_that_is_cut_off_at_any_byte_gives_all_that_was_flushed_before() {
    let (folder, plan) = (tempfile::tempdir().unwrap(), Plan::new(terms(SMALL, 2)).unwrap());
    let written = life(&plan, 0, (0..20).map(|t| Item::Line(line(t.into(), "p-0", Entry::Online))).collect());
    let mut writer = Writer::create(folder.path(), &written.heading).unwrap();
    let file = log::files_in(folder.path()).unwrap().remove(0);
    let mut flushed_at = Vec::new();
    for item in &written.items {
        writer.write(item).and_then(|()| writer.flush()).unwrap();
        flushed_at.push(fs::metadata(&file).unwrap().len() as usize);
    }
    let bytes = fs::read(&file).unwrap();
    for length in 0..=bytes.len() {
        fs::write(&file, &bytes[..length]).unwrap();
        let items = Life::read(&file).unwrap().map_or(Vec::new(), |life| life.items);
        assert_eq!(items, written.items[..flushed_at.partition_point(|at| *at <= length)]);
    }
}

#[test]
fn a_freeze_is_a_sleep_and_a_resumption_shows_a_power_cut() {
    let (plan, online) = (Plan::new(terms(SMALL, 2)).unwrap(), |t| line(t, "p-0", Entry::Online));
    let first = life(&plan, 0, vec![Item::Line(online(0.0)), Item::Frozen(2.0, 9.0), Item::Alive(12.0)]);
    let second = life(&plan, 1, vec![Item::Line(online(20.0)), Item::Ended]);
    let testimony = Testimony::of(&plan, 0, vec![first, second], None);
    let (sleep, cut) = (offline(2.0, "p-0", Exit::Sleep), offline(12.0, "p-0", Exit::PowerCut));
    assert_eq!(testimony.lines, [online(0.0), sleep, online(9.0), cut, online(20.0)]);
    assert_eq!((testimony.power_cuts_s, testimony.lost_at_s), (vec![12.0], None));
}

#[test]
fn the_peers_of_a_log_that_breaks_off_are_lost_until_their_host_is_destroyed() {
    let plan = Plan::new(terms(SMALL, 2)).unwrap();
    let lines = |destroyed_at_s| {
        let life = life(&plan, 0, vec![Item::Line(line(0.0, "p-0", Entry::Online)), Item::Alive(12.0)]);
        Testimony::of(&plan, 0, vec![life], destroyed_at_s).lines.split_off(1)
    };
    let lost = offline(12.0, "p-0", Exit::Lost);
    assert_eq!(lines(Some(25.0)), [lost.clone(), offline(25.0, "p-0", Exit::PowerCut)]);
    assert_eq!(lines(None), [lost, offline(30.0, "p-2", Exit::Lost)]);
}

#[test]
fn faults_are_read_in_time_order_and_a_bad_line_is_named() {
    let faults = faults::parse("# two\n20.5 7 destroyed\n\n10 0-2,5 cut # east\n").unwrap();
    let read: Vec<_> = faults.iter().map(|fault| (fault.t, &fault.hosts[..], fault.kind)).collect();
    assert_eq!(read, [(10.0, &[0, 1, 2, 5][..], FaultKind::Cut), (20.5, &[7][..], FaultKind::Destroyed)]);
    for bad in ["1 2", "1 2 melted", "1 3-2 cut", "nan 1 cut"] {
        assert!(matches!(faults::parse(&format!("1 0 cut\n{bad}")), Err(FaultsError::Malformed(2))), "{bad}");
    }
}
