//! Serves the dashboard, `/status.json` and `/metrics` to this machine alone. Nothing can be changed through it.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use swarmstep_node::Status;
use tokio::sync::oneshot;

use crate::{json_with_texts, metrics};

const FILES: [(&str, &str, &str); 5] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/page.css", "text/css; charset=utf-8", include_str!("../page/page.css")),
    ("/page.js", "text/javascript; charset=utf-8", include_str!("../page/page.js")),
    ("/parts.js", "text/javascript; charset=utf-8", include_str!("../page/parts.js")),
    ("/chart.js", "text/javascript; charset=utf-8", include_str!("../page/chart.js")),
];
/// The page may load nothing from elsewhere, run no inline script, and sit in no frame.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; frame-ancestors 'none'";
const MAX_STATUSES_AT_ONCE: usize = 2;

type Source = Arc<dyn Fn() -> Option<Status> + Send + Sync>;

/// Serves from a thread of its own, which sleeps while nobody asks, until this is dropped.
pub struct Server {
    address: SocketAddr,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Server {
    /// Listens on loopback, at any free port if `port` is 0. `source` is called once for each request, and may block.
    pub fn start(port: u16, source: impl Fn() -> Option<Status> + Send + Sync + 'static) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .max_blocking_threads(MAX_STATUSES_AT_ONCE)
            .enable_all()
            .build()?;
        let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
        let (stop, stopped) = oneshot::channel::<()>();
        let serve = async move {
            tokio::select! {
                _ = axum::serve(listener, routes(Arc::new(source))) => {}
                _ = stopped => {}
            }
        };
        let thread = thread::Builder::new().name("dashboard".into()).spawn(move || runtime.block_on(serve))?;
        Ok(Self { address, running: Some((stop, thread)) })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

fn routes(source: Source) -> Router {
    let router = Router::new()
        .route("/status.json", get(|State(source)| answer(source, "application/json", json_with_texts)))
        .route("/metrics", get(|State(source)| answer(source, metrics::CONTENT_TYPE, metrics::encode)));
    let router = FILES.into_iter().fold(router, |router, (path, kind, text)| {
        router.route(path, get(move || async move { ([(header::CONTENT_TYPE, kind)], text) }))
    });
    router.layer(from_fn(guard)).with_state(source)
}

async fn answer(source: Source, kind: &'static str, write: fn(&Status) -> String) -> Response {
    match tokio::task::spawn_blocking(move || source().as_ref().map(write)).await {
        Ok(Some(text)) => ([(header::CONTENT_TYPE, kind)], text).into_response(),
        _ => (StatusCode::SERVICE_UNAVAILABLE, "no peer has run in this folder\n").into_response(),
    }
}

/// A web site can point a name of its own at 127.0.0.1, and have the browser read this server under that name. So only
/// loopback's own names are served. Any port will do, as a tunnel may have changed it.
async fn guard(request: Request, next: Next) -> Response {
    let host = request.headers().get(header::HOST).and_then(|host| host.to_str().ok()).unwrap_or_default();
    let name = host.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok()).map_or(host, |(name, _)| name);
    if !["localhost", "127.0.0.1", "[::1]"].iter().any(|ours| name.eq_ignore_ascii_case(ours)) {
        return (StatusCode::FORBIDDEN, "this page is served only as localhost\n").into_response();
    }
    let mut response = next.run(request).await;
    let headers = response.headers_mut();
    headers.insert(header::CONTENT_SECURITY_POLICY, HeaderValue::from_static(POLICY));
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpStream;

    use super::*;

    #[test]
    fn only_loopbacks_own_names_are_served() {
        let server = Server::start(0, || Some(Status::default())).unwrap();
        assert!(server.address().ip().is_loopback());
        let code = |host: &str| {
            let (mut socket, mut answer) = (TcpStream::connect(server.address()).unwrap(), String::new());
            write!(socket, "GET /status.json HTTP/1.0\r\n{host}\r\n\r\n").unwrap();
            socket.read_to_string(&mut answer).unwrap();
            answer.split(' ').nth(1).unwrap().to_owned()
        };
        for host in ["Host: localhost", "Host: 127.0.0.1:9", "Host: [::1]:80"] {
            assert_eq!(code(host), "200", "{host}");
        }
        for host in ["Host: example.org", "Host: localhost.example.org:80", "Host: localhost:80@example.org", "X: y"] {
            assert_eq!(code(host), "403", "{host}");
        }
    }
}
