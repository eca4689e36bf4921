//! `swarmstep dashboard` in headless Chromium, beside a peer that lives in another process, as a Python trainer's does.

use serde_json::{Value, json};

use crate::browser::Browser;
use crate::program::{Program, eventually, swarmstep};
use crate::swarm::Swarm;

pub const HOSTILE_NAME: &str = "<img src=x onerror=\"document.title='broken into'\"> & <b>co</b>";

/// What a reader sees, all at one moment.
const READ_PAGE: &str = r##"
    const text = (selector) => document.querySelector(selector).innerText;
    const all = (selector) => [...document.querySelectorAll(selector)];
    const rows = (table) => all(`${table} tbody tr`).map((row) => [...row.cells].map((cell) => cell.innerText));
    const line = (chart) => all(`${chart} .line`).map((path) => {
        const [from, to] = [0, path.getTotalLength()].map((at) => path.getPointAtLength(at));
        return { across: to.x - from.x, down: to.y - from.y };
    });
    return {
        run: text("#run"), phase: text("#phase"), notices: text("#notices"), seen: text("#seen"),
        backed: text("#backed"), saved: text("#saved"), epoch: text("#epoch"), loss: text("#loss"), peers: text("#peers"), own: text("#own"),
        contributors: rows("#contributors"), checkpoints: rows("#checkpoints"),
        lines: ["#loss-chart", "#time-chart", "#peers-chart"].map(line),
        injected: all("img, b").length,
        foreign: performance.getEntriesByType("resource").filter((it) => !it.name.startsWith(location.origin)).length,
    };
"##;

fn number(text: &Value) -> f64 {
    text.as_str().unwrap().replace(',', "").parse().unwrap_or(f64::NAN)
}

#[test]
fn the_page_follows_a_running_swarm_and_says_what_this_member_has_missed() {
    let mut swarm = Swarm::found(HOSTILE_NAME);
    swarm.train(swarm.config("ben"));
    eventually("some epochs to miss", || (swarm.ada().status().epoch > Some(12)).then_some(()));
    let (cy, folder) = (swarm.train(swarm.config("cy")), swarm.folder("cy"));
    let published = swarmstep_watch::publish(cy.clone(), &folder, 0).unwrap();
    let mut dashboard =
        Program::start(swarmstep(&folder, &["dashboard", "--port=0", "--dir", folder.to_str().unwrap()]));
    let url = dashboard.says("The dashboard is at ").split(' ').next().unwrap().to_owned();
    let browser = Browser::open(&url, READ_PAGE);

    let first = browser.page_when("three peers and a checkpoint", |page| {
        let named = |name: &str| page["contributors"].as_array().unwrap().iter().any(|row| row[1] == name);
        page["peers"] == "3"
            && page["backed"].as_str().unwrap().starts_with("backed")
            && page["checkpoints"][0][2] == "3 peers"
            && ["ada", "ben", "cy (you)"].into_iter().all(named)
    });
    assert_eq!((&first["run"], &first["injected"], &first["foreign"]), (&json!(HOSTILE_NAME), &json!(0), &json!(0)));
    assert_eq!(first["saved"], first["checkpoints"][0][0]);
    assert!(first["seen"].as_str().unwrap().contains("cover only those"), "{}", first["seen"]);
    let later = browser.page_when("later epochs", |page| number(&page["epoch"]) > number(&first["epoch"]) + 4.0);
    assert!(number(&later["loss"]) < number(&first["loss"]));
    let drawn =
        |chart: usize, way| later["lines"][chart].as_array().unwrap().iter().any(|line| line[way].as_f64() > Some(5.0));
    assert!(drawn(0, "down") && drawn(1, "across") && drawn(2, "across"), "{}", later["lines"]);

    let metrics = || ureq::Agent::config_builder().proxy(None).build().new_agent().get(format!("{url}metrics")).call();
    let shown = |name: &str| {
        let text = metrics().unwrap().body_mut().read_to_string().unwrap();
        let line = text.lines().find(|line| line.starts_with(&format!("swarmstep_{name}{{")))?;
        Some(line.rsplit(' ').next().unwrap().parse::<f64>().unwrap())
    };
    let metric = |name: &str| shown(name).unwrap();
    assert!(metric("up") == 1.0 && metric("epoch") >= number(&later["epoch"]) && metric("sent_bytes_total") > 0.0);
    eventually("a backed epoch", || shown("backed_epoch").filter(|&epoch| epoch > 0.0 && metric("waiting") == 0.0));
    assert!(metric("saved_checkpoint_epoch") >= number(&first["saved"]));

    // Once the peer is gone the page stands still, and can be held against its last status.
    cy.leave();
    browser.page_when("the peer's end", |page| page["phase"] == "This peer is not running");
    drop(published);
    let status = cy.status();
    let last = browser.page_when("its last epoch", |page| number(&page["epoch"]) == status.epoch.unwrap() as f64);
    assert_eq!((&last["backed"], metric("backed")), (&json!(""), 0.0));
    assert_eq!(last["loss"], format!("{:.3}", status.history.last().unwrap().loss.unwrap()));
    assert_eq!(number(&last["own"]), status.samples_counted as f64);
    let shown: Vec<f64> = last["contributors"].as_array().unwrap().iter().map(|row| number(&row[3])).collect();
    assert_eq!(shown, status.contributors.iter().map(|it| it.samples as f64).collect::<Vec<_>>());
    assert_eq!((metric("up"), metric("samples_counted")), (0.0, status.samples_counted as f64));

    drop(dashboard);
    browser.page_when("the server's end", |page| page["notices"].as_str().unwrap().contains("does not answer"));
}
