// A real cluster. Each node has a network namespace, and all packets pass one router, where cuts are made.
const { spawn, execSync, execFile } = require('child_process'), fs = require('fs'), https = require('https');
const { now, sleep, range } = require('./tape.cjs'), { CONVOY, WORK } = process.env;
const PORT = { edge: 7400, stream: 7500, store: 7600, director: 7700, etcd: 2379, proxy: 443 }, J = JSON.stringify;
const sh = (command, input) => execSync(command, { encoding: 'utf8', input, shell: '/bin/bash' });
process.on('uncaughtException', e => { console.log(e, '\nno result'); process.exit(2); });

class Cluster {
  faults = []; noQuorum = []; complaints = []; nodes = {}; tables = 0; t0 = now();

  // `far` is { node: ms }: a delay, each way, on that node's cable, or the `students`'. `own` is { node: lines for its table }.
  async start({ edges = 3, streams = 3, replicas = 5, directors = 2, zones = 0, networks, tls, proxy, frameBytes = 128, slots = 1000, zoneOf = {}, settings = '', own = {}, stored, far = {}, shards, clocks, cluster = '' } = {}) {
    this.clocks = clocks;
    process.chdir(WORK);
    sh('mkdir -p ns data library; mount -t tmpfs none ns; mount -t tmpfs none data; ip link set lo up; touch ns/router; unshare --net=ns/router true');
    this.inside('router', 'sysctl -qw net.ipv4.ip_forward=1');
    const counts = { etcd: zones || 1, director: zones || directors, store: replicas, stream: streams, edge: edges, proxy: proxy ? 1 : 0 };
    let n = 0;
    for (const [role, count] of Object.entries(counts)) for (const i of range(count)) {
      const id = `${role}-${i + 1}`, net = `10.1.${++n}`;
      this.nodes[id] = { id, role, ip: net + '.2', address: `${net}.2:${PORT[role]}`, zone: zones && role !== 'proxy' ? zoneOf[id] ?? 'z' + (i % zones + 1) : undefined };
      sh(`touch ns/${id}; unshare --net=ns/${id} true`);
      if (far[id]) {
        spawn('python3', [__dirname + '/cable.py', id, 'x' + id, '' + far[id]], { stdio: 'inherit' });
        sh(`until ip link show x${id} &>/dev/null; do sleep 0.05; done; ip link set ${id} netns ${WORK}/ns/router; ip link set x${id} netns ${WORK}/ns/${id} name eth0`);
      } else sh(`ip link add ${id} netns ${WORK}/ns/router type veth peer name eth0 netns ${WORK}/ns/${id}`);
      this.inside('router', `ip addr add ${net}.1/24 dev ${id}; ip link set ${id} up`);
      this.inside(id, `ip link set lo up; ip addr add ${net}.2/24 dev eth0; ip link set eth0 up; ip route add default via ${net}.1`);
    }
    // Students live in this process's namespace. They have 10.100.0.2, or one of three homes.
    this.nodes.students = { ip: '10.100.0.0/16' };
    for (const i of [1, 2, 3]) this.nodes['home-' + i] = { ip: `10.100.${i}.2`, home: true };
    if (far.students) spawn('python3', [__dirname + '/cable.py', 'students', 'eth0', '' + far.students], { stdio: 'inherit' });
    else sh('ip link add eth0 type veth peer name students');
    sh(`until ip link show eth0 &>/dev/null; do sleep 0.05; done; ip link set students netns ${WORK}/ns/router; for i in 0 1 2 3; do ip addr add 10.100.$i.2/16 dev eth0; done; ip link set eth0 up; ip route add default via 10.100.0.1`);
    this.inside('router', 'ip addr add 10.100.0.1/16 dev students; ip link set students up');

    const at = role => this.all(role).map(id => this.nodes[id].address), front = proxy && this.nodes['proxy-1'].ip;
    fs.writeFileSync('convoy.toml', [
      `version = 1\n[cluster]\netcd = ${J(at('etcd'))}\ndirectors = ${J(at('director'))}\nedges = ${J(at('edge'))}\ndrain_seconds = 20\n${cluster}`,
      `[keys]\nfolder = "keys"\n[library]\nfolder = "library"\nframe_bytes = ${frameBytes}\n[stream]\nslots = ${slots}\n[store]\nshards = ${J(shards?.map(s => s.map(i => at('store')[i - 1])) ?? [at('store')])}`,
      tls || proxy ? '[tls]\nauthority = "keys/tls.crt"' : '', tls ? 'certificate = "keys/tls.crt"\nprivate_key = "keys/tls.key"' : '',
      proxy ? `[proxy]\nurl = "https://${front}"` : '', settings,
      ...range(zones).map(z => `[zones.z${z + 1}]\netcd = ["${at('etcd')[z]}"]\n${networks ? `networks = ["10.100.${z + 1}.0/24"]` : ''}`),
      ...this.all('director', 'store', 'stream', 'edge').map(id => this.nodes[id]).map(x =>
        `[nodes.${x.id}]\nrole = "${x.role}"\nlisten = "${x.address}"\n${x.role === 'director' ? '' : `data = "data/${x.id}"\n`}${x.zone ? `zone = "${x.zone}"\n` : ''}${own[x.id] ?? ''}`),
    ].join('\n') + '\n');
    process.env.CONVOY_CONFIG = WORK + '/convoy.toml';
    sh(`${CONVOY} keys create --keys keys ${this.all('edge', 'proxy').map(id => '--host ' + this.nodes[id].ip).join(' ')} 2>&1`);
    const [kid, secret] = fs.readFileSync('keys/token.keys', 'utf8').split('\n').filter(l => l && !/^(#|admin-)/.test(l)).at(-1).split(' ');
    for (const id of this.all('edge')) this.nodes[id].name = proxy ? `${front}:443/edges/${id}` : this.nodes[id].address;
    const names = this.all('edge').map(id => this.nodes[id].name);
    this.env = { kid, secret, frameBytes, secure: !!(tls || proxy), edges: names, entrances: proxy ? [front] : names };
    this.admin = sh(`${CONVOY} token operator --admin`).trim();
    if (stored) sh(`ffmpeg -v error -f lavfi -i testsrc2=size=640x360:rate=25 -f lavfi -i sine -t ${stored} -preset ultrafast -crf 35 data/in.mp4 && ${CONVOY} ingest data/in.mp4 2>&1`);
    if ((this.proxy = proxy)) {
      sh(`cat keys/tls.crt keys/tls.key > site.pem; ${CONVOY} keys authority > authority.crt; mount -t tmpfs none /run; for d in /var/log/nginx /var/lib/nginx; do mount -t tmpfs none $d; done`);
      fs.writeFileSync('proxy.conf', sh(`${CONVOY} proxy ${proxy} --certificate ${WORK}/site.pem --authority ${WORK}/authority.crt`).replace(/worker_processes auto/, 'worker_processes 2'));
    }
    if (shards) for (const [i, id] of this.all('store').entries()) this.nodes[id].spare = !shards.flat().includes(i + 1);
    if (clocks) for (const id of this.all()) fs.writeFileSync(`data/${id}.clock`, '+0');
    for (const id of this.all()) this.up(id);
    if (!await this.ready(...this.all('store', 'stream', 'edge'))) throw new Error('the cluster did not start');
    await sleep(3);
    this.t0 = now();
    return this;
  }

  all(...roles) { return Object.keys(this.nodes).filter(id => this.nodes[id].role && (!roles.length || roles.includes(this.nodes[id].role))); }
  zone(z) { return this.all().filter(id => this.nodes[id].zone === z); }
  others(ids) { return this.all().filter(id => !ids.includes(id)); }
  edgeCalled(name) { return this.all('edge').find(id => this.nodes[id].name === name); }
  say(text) { console.log(`${((now() - this.t0) / 1e3).toFixed(1).padStart(6)} ${text}`); }
  complain(promise, text) { this.say(text); this.complaints.push({ promise, text, t: now() }); }
  inside(id, command, input) { return sh(`nsenter --net=ns/${id} sh -c '${command}'`, input); }

  up(id) {
    const x = this.nodes[id], log = fs.openSync(id + '.log', 'a'), peer = e => `http://${this.nodes[e].ip}:2380`;
    const command = x.role === 'etcd' ? `etcd --name ${id} --data-dir data/${id} --listen-client-urls http://${x.address} --advertise-client-urls http://${x.address} --listen-peer-urls ${peer(id)} --initial-advertise-peer-urls ${peer(id)} --initial-cluster ${this.all('etcd').map(e => e + '=' + peer(e))}`.split(' ')
      : x.role !== 'proxy' ? [CONVOY, x.role, '--name', id] : this.proxy === 'nginx' ? ['nginx', '-c', WORK + '/proxy.conf', '-g', 'daemon off;'] : ['haproxy', '-db', '-f', 'proxy.conf'];
    const p = x.process = spawn('nsenter', [`--net=ns/${id}`, ...command], { stdio: ['ignore', log, log], env: { ...process.env, ...this.clocks && command[0] === CONVOY && {
      LD_PRELOAD: sh('ls /usr/lib/*/faketime/libfaketimeMT.so.1').trim(), FAKETIME_TIMESTAMP_FILE: `${WORK}/data/${id}.clock`, FAKETIME_CACHE_DURATION: '1', FAKETIME_DONT_FAKE_MONOTONIC: '1', FAKETIME_FORCE_MONOTONIC_FIX: '0', NO_FAKE_STAT: '1' } } });
    fs.closeSync(log);
    p.done = new Promise(done => p.on('exit', (code, signal) => { if (!p.meant) this.complain('crash', `${id} ended by itself (${signal ?? code})`); done(); }));
  }
  ask(id, path) {
    const x = this.nodes[id];
    return new Promise(done => https.get(`https://${x.ip}:${PORT[x.role] + 1000}${path}`, { agent: false, timeout: 1500, headers: { authorization: 'Bearer ' + this.admin } }, r => {
      let s = ''; r.on('data', d => s += d).on('end', () => done(r.statusCode === 200 ? s || 'ok' : null)).on('error', () => done(null));
    }).on('error', () => done(null)).on('timeout', function () { this.destroy(); }));
  }
  async ready(...ids) {
    for (const id of ids.filter(id => /^(store|stream|edge)/.test(id) && !this.nodes[id].spare)) for (const end = now() + 30e3; !await this.ask(id, '/readyz'); await sleep(0.1))
      if (now() > end) return void this.complain('hang', `${id} was not ready in 30 s`);
    return true;
  }
  async elected() { for (const id of this.all('director')) if (await this.ask(id, '/v1/admin/history')) return id; }
  convoy(...args) { return new Promise(done => execFile(CONVOY, args, { timeout: 60e3 }, (e, out, err) => done({ ok: !e, out, err }))); }

  // Faults. Each notes which edges, stream servers and homes it hit: only that can excuse anything.
  note(what, ids, extra) {
    this.say(what);
    const of = role => ids.map(id => this.nodes[id]).filter(x => x.role === role);
    const fault = { what, t0: now(), t1: Infinity, edges: of('edge').map(x => x.name), servers: of('stream').map(x => x.id), ...extra };
    this.faults.push(fault);
    return fault;
  }
  signal(ids, name) { return Promise.all(ids.map(id => { const p = this.nodes[id].process; p.meant ||= /KILL|TERM/.test(name); p.kill(name); return p.done; })); }
  async kill(...ids) { const f = this.note('kill ' + ids, ids); await this.signal(ids, 'SIGKILL'); f.t1 = now(); }
  async term(...ids) { const f = this.note('SIGTERM ' + ids, []); await this.signal(ids, 'SIGTERM'); f.t1 = now(); }
  async restart(...ids) { const f = this.note('start ' + ids, []); ids.forEach(id => this.up(id)); await this.ready(...ids); f.t1 = now(); }
  setClock(id, seconds) { this.say(`the clock of ${id} is ${seconds} s off`); fs.writeFileSync('data/clock', (seconds < 0 ? '' : '+') + seconds); fs.renameSync('data/clock', `data/${id}.clock`); }
  wipe(id) { this.say('empty the disk of ' + id); sh(`rm -rf data/${id}`); }
  async freeze(ids, seconds) { const f = this.note(`freeze ${ids} for ${seconds} s`, ids); this.signal(ids, 'SIGSTOP'); await sleep(seconds); this.signal(ids, 'SIGCONT'); f.t1 = now(); }
  async drain(id) {
    const f = this.note('drain ' + id, []), { ok, err } = await this.convoy('drain', id, '--timeout', '25');
    if (!ok) this.say('the drain failed: ' + err.trim());
    await this.convoy('undrain', id); f.t1 = now();
  }
  // `way` is 'both', 'out' (from `as` to `bs` only) or 'in'. With `reset`, the router answers with TCP resets.
  async cut(as, bs, seconds, { way = 'both', reset } = {}) {
    const table = 't' + ++this.tables, set = ids => `{ ${ids.map(id => this.nodes[id].ip)} }`, has = (ids, pattern) => ids.some(id => pattern.test(id));
    const rule = (a, b) => (reset ? `ip saddr ${set(a)} ip daddr ${set(b)} meta l4proto tcp reject with tcp reset; ` : '') + `ip saddr ${set(a)} ip daddr ${set(b)} drop; `;
    const name = ids => ids.length > 6 ? `${ids.length} hosts` : ids, edges = ids => ids.map(id => this.nodes[id].name).filter(Boolean), pairs = [], hit = [];
    for (const [a, b] of [[as, bs], [bs, as]]) {
      if (has(b, /^(students|proxy)/)) hit.push(...a.filter(id => /^edge/.test(id)));
      for (const e of edges(a)) for (const s of b.filter(id => /^stream/.test(id))) pairs.push(e + ' ' + s);
    }
    const f = this.note(`${reset ? 'reset' : 'cut'} ${name(as)} ${{ both: '<->', out: '->', in: '<-' }[way]} ${name(bs)} for ${seconds} s`, hit, { pairs, homes: as.filter(id => this.nodes[id].home).map(id => this.nodes[id].ip) });
    this.inside('router', 'nft -f -', `table ip ${table} { chain c { type filter hook forward priority 0; ${way === 'in' ? '' : rule(as, bs)}${way === 'out' ? '' : rule(bs, as)} }; }\n`);
    f.slack = now() - f.t0;
    await sleep(seconds);
    this.inside('router', `nft delete table ip ${table}`); f.t1 = now();
  }
  // Declares that the store may have no quorum while `body` runs, and for `after` seconds more.
  async withoutQuorum(body, after = 1.5) { const span = { t0: now(), t1: Infinity }; this.noQuorum.push(span); await body(); span.t1 = now() + after * 1e3; }
}
module.exports = { Cluster, sh };
