const { c, control, start, player, range, sleep, now, need, end } = require('../lib/find.cjs');
(async () => {
  await start();
  const viewers = range(6).map(i => player('s' + i, 7 + i));
  await Promise.all(viewers.map(d => d.load()));
  await c.kill('store-1', 'store-2', 'store-3'); await sleep(1);
  const waits = await Promise.all(viewers.map(async d => {
    let acted = now();
    d.resume(); await sleep(0.6);
    if (!control) { acted = now(); d.setSpeed(150); }
    await sleep(1.5);
    return Math.round(d.tape.events.find(e => e.k === 'told' && e.kind === 'refused' && e.t > acted)?.t - acted);
  }));
  need(waits.every(Number.isFinite), 'somebody was not refused');
  const bug = Math.min(...waits) > 500;
  end(+bug, `${bug ? 'BUG' : 'OK'}: the refusals came after [${waits}] ms`);
})();
