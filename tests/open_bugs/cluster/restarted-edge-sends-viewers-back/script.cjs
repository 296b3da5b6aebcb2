const { c, control, start, player, wentBack, heard, print, range, sleep, now, need, end } = require('../lib/find.cjs');
const ms = +process.env.MS || 40;
(async () => {
  // The store is `ms` away, each way. In the control it is near.
  await start({ edges: 1, streams: 2, replicas: 3, directors: 1, far: control ? {} : { 'store-2': ms, 'store-3': ms } });
  const all = range(40).map(i => player('s' + i, 100 + i));
  await Promise.all(all.map(async (d, i) => { await sleep(i / 10); await d.open(1000); }));
  await sleep(4);
  need(all.every(d => heard(d, 'saved').length), 'not everybody was saved');
  const t = now();
  for (const round of range(4)) {
    await c.kill('edge-1'); await sleep(1); await c.restart('edge-1'); await sleep(6);
    const back = all.filter(d => wentBack(d, t));
    if (back.length && process.env.SHOW) print(back[0], now() - 8000);
    if (back.length) end(1, `at restart ${round + 1}, ${back.length} of 40 went back, as from ${wentBack(back[0], t).join(' to ')}; all replicas served throughout`);
  }
  need(all.every(d => d.tape.shownAt.at(-1) > now() - 1000), 'not everybody plays');
  end(0, 'nobody went back in four restarts');
})();
