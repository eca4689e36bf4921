// Hill-climbs the taps and amplitudes of a 16-state trellis for each rate, on 256 Gaussian values.
#include <bits/stdc++.h>
using namespace std;
constexpr int B=16,SETS=256; typedef float V __attribute__((vector_size(B*4)));
V Y[SETS][256]; struct C{int M; int tap[8][5]; float a[5];};
double eval(int k,const C&c,int sets){ float lv[8][32]; int pos[8];
  for(int i=0,j=0;i<8;i++){pos[i]=((i+1)*k+7)/8; j=i&&pos[i]==pos[i-1]?j+1:0; for(int w=0;w<32;w++){float l=0;for(int m=0;m<c.M;m++)l+=__builtin_parity(w&c.tap[j][m])?-c.a[m]:c.a[m];lv[i][w]=l;}}
  double tot=0; for(int s=0;s<sets;s++){V m[16],b[32]; for(int i=0;i<16;i++)m[i]=V{}+(i?1e9f:0);
    for(int p=0;p<32;p++){int i=0;for(int t=1;t<=k;t++){for(int w=0;w<32;w++)b[w]=m[w&15];
      for(;i<8&&pos[i]==t;i++)for(int w=0;w<32;w++){V d=Y[s][p*8+i]-lv[i][w];b[w]+=d*d;}
      for(int n=0;n<16;n++)m[n]=b[2*n]<b[2*n+1]?b[2*n]:b[2*n+1];}}
    V best=m[0];for(int i=1;i<16;i++)best=m[i]<best?m[i]:best;for(int l=0;l<B;l++)tot+=best[l];}
  return tot/sets/B/256;}
mt19937 g(1); normal_distribution<float> N;
double amps(int k,C&c,int its,int sets,float sd){double best=eval(k,c,sets);for(int it=0;it<its;it++){C d=c;d.a[g()%c.M]+=N(g)*sd;if(it%2)d.a[g()%c.M]+=N(g)*sd;double e=eval(k,d,sets);if(e<best)best=e,c=d;}return best;}
void show(int k,C&c,int n){amps(k,c,120,32,.015);double D=eval(k,c,SETS);printf("k %d D %.4f v %.4f amps",k,D,D/(1-D));for(int m=0;m<c.M;m++)printf(" %.3f",c.a[m]);for(int j=0;j<n;j++){printf(" [");for(int m=0;m<c.M;m++)printf("%d,",c.tap[j][m]);printf("]");}puts("");fflush(stdout);}
int main(){for(auto&s:Y){for(auto&y:s)for(int k=0;k<B;k++)y[k]=N(g);V e={};for(auto&y:s)e+=y*y;for(auto&y:s)for(int k=0;k<B;k++)y[k]/=sqrt(e[k]/256);}
  auto at=[&](C c,int k){float s=sqrt(1-pow(2,-1.7*k/8));c.a[0]=s*.92,c.a[1]=s*.39;return c;};
  C lo{2}; for(auto&t:lo.tap)t[0]=1+g()%31,t[1]=1+g()%31; auto all=[&](C&c){double t=0;for(int k:{1,2,3,4,6,6,7,8})t+=eval(k,at(c,k),4);return t;};
  double best=all(lo); for(int it=0;it<6000;it++){C d=lo;int j=g()%(it%2?2:8);d.tap[j][g()%2]=1+g()%31;if(it%3==0)d.tap[j][g()%2]=1+g()%31;double e=all(d);if(e<best)best=e,lo=d;}
  for(int k=1;k<=8;k++){C c=at(lo,k);amps(k,c,60,8,.05);show(k,c,k==1?8:0);}
  for(int k:{10,12,14,16,20,24,28}){C top;double tb=9;for(int r=0;r<24;r++){C c{k<=12?3:k<=20?4:5};if(r%2&&k>=16)c.M--;for(int m=0;m<c.M;m++)c.tap[0][m]=1+g()%31,c.a[m]=.8*pow(.55,m);double b=eval(k,c,2);
      for(int it=0;it<700;it++){C d=c;int m=g()%c.M;if(it%3)d.tap[0][m]=1+g()%31;else d.a[m]+=N(g)*.05;if(it%6==1)d.tap[0][g()%c.M]=1+g()%31;double e=eval(k,d,2);if(e<b)b=e,c=d;}
      b=amps(k,c,30,16,.02)*(1+.01*c.M);if(b<tb)tb=b,top=c;} show(k,top,1);}}
