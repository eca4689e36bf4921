//! A page in headless Chromium.

use std::net::TcpListener;
use std::process::Command;

use fantoccini::{Client, ClientBuilder, Locator};
use hyper_util::client::legacy::connect::HttpConnector;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::program::{Program, eventually};

pub struct Browser {
    runtime: Runtime,
    client: Client,
    /// The script that says what a reader sees.
    read_page: &'static str,
    _driver: Program,
}

impl Browser {
    pub fn open(url: &str, read_page: &'static str) -> Self {
        let mut command = Command::new("chromedriver");
        // With port 0 it takes one that is free in IPv6, and gives up if a peer has that one in IPv4.
        let first = 20_000 + (std::process::id() % 10_000) as u16;
        let free = (first..=u16::MAX).find(|&port| TcpListener::bind(("127.0.0.1", port)).is_ok()).unwrap();
        command.arg(format!("--port={free}"));
        let mut driver = Program::start(command);
        let port = driver.says("started successfully on port ");
        // A container has no sandbox to offer, and little shared memory. The browser is to call nobody but the page.
        let arguments = [
            "--headless=new",
            "--no-sandbox",
            "--disable-dev-shm-usage",
            "--no-proxy-server",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--window-size=1280,900",
        ];
        let options = [("goog:chromeOptions".to_owned(), json!({ "args": arguments }))];
        let runtime = Runtime::new().unwrap();
        let mut builder = ClientBuilder::new(HttpConnector::new());
        let address = format!("http://127.0.0.1:{}", port.trim_end_matches('.'));
        let client = runtime.block_on(builder.capabilities(options.into_iter().collect()).connect(&address)).unwrap();
        let browser = Self { runtime, client, read_page, _driver: driver };
        browser.runtime.block_on(browser.client.goto(url)).unwrap();
        browser
    }

    pub fn click(&self, selector: &str) {
        self.runtime.block_on(async { self.client.find(Locator::Css(selector)).await?.click().await }).unwrap();
    }

    pub fn page_when(&self, what: &str, wanted: impl Fn(&Value) -> bool) -> Value {
        eventually(what, || {
            Some(self.runtime.block_on(self.client.execute(self.read_page, vec![])).unwrap()).filter(&wanted)
        })
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        let _ = self.runtime.block_on(self.client.clone().close());
    }
}
