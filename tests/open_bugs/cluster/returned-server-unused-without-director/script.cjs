const { c, control, start, player, serving, longestFreeze, sleep, now, need, end } = require('../lib/find.cjs');
(async () => {
  await start({ edges: 2, streams: 2, replicas: 3, directors: 1 });
  const ada = player('ada', 7);
  await ada.open(1000); await sleep(1);
  const { stream } = serving(ada), other = c.all('stream').find(id => id !== stream); need(stream, 'it did not play');
  await c.kill(other); await sleep(2);
  // In the control, the server is back before the director goes.
  if (control) { c.up(other); await sleep(2); await c.kill('director-1'); } else { await c.kill('director-1'); c.up(other); }
  await sleep(6);
  need(await c.ask(other, '/healthz'), 'the server did not come back');
  const t = now(); await c.kill(stream); await sleep(12);
  const freeze = longestFreeze(ada, t);
  end(freeze > 3000 ? 1 : 0, `the screen stood for ${freeze} ms of the 12 s after the kill`);
})();
