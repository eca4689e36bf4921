//! `swarmstep dashboard --write`, opened from the disk in a browser.

use serde_json::{Value, json};

use crate::browser::Browser;
use crate::program::{eventually, swarmstep};
use crate::swarm::Swarm;

const NAME: &str = "</script><!--<script><img src=x onerror=\"document.title='broken into'\"> & {run} <b>co</b>";

const READ_PAGE: &str = r##"
    const text = (selector) => document.querySelector(selector).innerText;
    const all = (selector) => [...document.querySelectorAll(selector)];
    const fall = (path) => path.getPointAtLength(path.getTotalLength()).y - path.getPointAtLength(0).y;
    return {
        run: text("#run"), title: document.title, amount: text("#amount"), loss: text("#loss"),
        rows: all("tbody tr").map((row) => [...row.cells].map((cell) => cell.innerText)),
        falls: ["#loss-chart", "#amount-chart"].map((chart) => all(`${chart} .line`).map(fall)[0]),
        injected: all("img, b").length,
        loaded: performance.getEntriesByType("resource").length,
    };
"##;

#[test]
fn the_public_page_has_the_curves_and_the_credits_as_text_and_no_address() {
    let mut swarm = Swarm::found(NAME);
    let ben = swarm.train(swarm.config("_ben_ O'Hara"));
    let has_trained = || ben.status().samples_counted > 0 && swarm.ada().status().contributors.len() == 2;
    eventually("both to train", || (has_trained() && swarm.ada().status().epoch > Some(12)).then_some(()));
    let (folder, out) = (swarm.folder("ada"), swarm.folder("site/inner"));
    let run = |words: &[&str]| swarmstep(&folder, words).arg(&folder).output().unwrap();
    let write = || run(&["dashboard", "--write", out.to_str().unwrap(), "--dir"]).status.code();
    let _published = swarmstep_watch::publish(swarm.ada(), &folder, 0).unwrap();
    assert_eq!(write(), Some(0));
    let (file, live) = (out.join("index.html"), swarm.ada().status());
    let text = std::fs::read_to_string(&file).unwrap();
    for secret in [&live.dialable_at.unwrap().ip().to_string(), &live.peer[..8], folder.to_str().unwrap()] {
        assert!(!text.contains(secret), "{secret}");
    }

    swarm.stop();
    assert_eq!(write(), Some(0));
    let page = Browser::open(&format!("file://{}", file.display()), READ_PAGE).page_when("the page", |_| true);
    assert_eq!(
        ["run", "title", "injected", "loaded"].map(|it| &page[it]),
        [&json!(NAME), &json!(NAME), &json!(0), &json!(0)]
    );
    assert!(page["falls"][0].as_f64() > Some(5.0) && page["falls"][1].as_f64().unwrap() < -5.0, "{page}");
    let audit: Value = serde_json::from_slice(&run(&["audit", "--json"]).stdout).unwrap();
    let samples = [&live.peer, &ben.status().peer].map(|key| audit["totals"][key].as_u64().unwrap());
    let number = |text: &Value| text.as_str().unwrap().replace(',', "").parse::<u64>().unwrap();
    for (name, samples) in ["ada", "_ben_ O'Hara"].into_iter().zip(samples) {
        assert_eq!(number(&page["rows"].as_array().unwrap().iter().find(|row| row[1] == name).unwrap()[2]), samples);
    }
    assert_eq!(number(&page["amount"]), samples[0] + samples[1]);

    std::fs::write(&file, "<!doctype html>\nThe club's own page").unwrap();
    assert!(write() == Some(2) && std::fs::read_to_string(&file).unwrap().ends_with("own page"));
}
